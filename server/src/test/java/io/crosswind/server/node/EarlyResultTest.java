package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.server.http.ApiClient;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs queries that end before one of their statements. */
class EarlyResultTest {
  @Test
  void aggregateDoesNotWaitForAStatementThatAnEmptyInputMakesUnnecessary() throws Exception {
    String empty = "(SELECT id FROM customers WHERE id % 7 > 6 LIMIT 1000) e";
    String stalled = "(SELECT id FROM sales.slow_rows LIMIT 5) s";
    try (TestCluster cluster = TestCluster.startUnshared(1);
        Connection connection = cluster.connect(0, "root", "options=-c statement_timeout=20s")) {
      for (String from :
          List.of(
              "%s LEFT JOIN %s ON e.id > s.id",
              "%s WHERE e.id > (SELECT max(id) FROM %s)",
              "%s WHERE e.id NOT IN (SELECT id FROM %s)")) {
        assertThat(
                TestCluster.queryRows(
                    connection,
                    "SELECT count(*), sum(e.id) FROM " + from.formatted(empty, stalled)))
            .containsExactly("0|null");
      }
    }
  }

  @Test
  void reportHasTheSnapshotOfAStatementThatALimitHasEnded() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        var client = new ApiClient(cluster, 0, "root", "")) {
      cluster.waitForGateways();
      cluster
          .getSource()
          .executeScript(
              "sales",
              "CREATE TABLE visits AS SELECT id, md5(id::text) AS token FROM generate_series(1, 600000) id; ANALYZE visits");
      JsonNode report =
          client
              .getPath(
                  client.waitForQuery(
                      client.postSql(
                          "SELECT * FROM sales.visits FULL JOIN customers USING (id) LIMIT 5")))
              .parseJson();
      assertThat(report.path("snapshots").findValuesAsText("source"))
          .containsExactlyInAnyOrder("crm", "sales");
    }
  }
}
