package io.crosswind.server.sql.session;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class QueryPolicyTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.startWithConfig(sections ->
            sections
                .replace(
                    "tables:\n",
                    "tables:\n  - {name: events, partitions: [{source: crm}, {source: sales}]}\n")
                .replace("limits: {", "limits: {max_estimate_ms: 60000, result_retention_s: 5,  "));
    cluster.getSource().executeScript("crm", "CREATE TABLE events AS SELECT 1 AS id");
    cluster
        .getSource()
        .executeScript(
            "sales",
            "CREATE TABLE events AS SELECT 2 AS id; CREATE VIEW pause AS SELECT 1 AS id FROM pg_sleep(0.3)");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesQueryAboveEstimateLimitButExplainsIt() throws SQLException {
    String sql = "SELECT sum(a.id # b.id # c.id) FROM orders a, orders b, orders c";
    try (Connection connection = cluster.connect(0, "ana", "options=-c statement_timeout=20s")) {
      assertThatThrownBy(() -> queryRows(connection, sql))
          .hasMessageContaining("above limits.max_estimate_ms of 60000");
      assertThat(queryRows(connection, "EXPLAIN " + sql)).isNotEmpty();
    }
  }

  @Test
  void refusesAssumedConditionsUnderEstimateLimit() throws SQLException {
    try (Connection connection = cluster.connect(0, "ana");
        var statement = connection.createStatement()) {
      statement.execute(
          "SET crosswind.assumed_conditions = '{\"servers\": [{\"after_ms\": 0, \"name\": \"sales\", \"slowdown\": 1}], \"links\": []}'");
      assertThatThrownBy(() -> queryRows(connection, "SELECT count(*) FROM events"))
          .hasMessageContainingAll("crosswind.assumed_conditions", "limits.max_estimate_ms");

      statement.execute("RESET crosswind.assumed_conditions");
      assertThat(queryRows(connection, "SELECT count(*) FROM events")).containsExactly("2");
    }
  }

  @Test
  void reportsSourceTimeByUser() throws Exception {
    try (Connection connection = cluster.connect(0, "sleeper");
        var client = new ApiClient(cluster, 0, "sleeper", "")) {
      client.waitForQuery(client.postSql("TABLE sales.pause"));
      TestPostgres.waitUntil(() ->
          client
              .getPath("/metrics")
              .body()
              .contains("crosswind_user_source_seconds_total{user=\"sleeper\"}"));
      assertThat(
              queryRows(
                  connection,
                  "SELECT sum(source_ms) >= 250 FROM crosswind.queries WHERE user_name = 'sleeper'"))
          .containsExactly("t");
    }
  }

  @Test
  void skipsAndNamesUnreachablePartitionsOnlyOnRequest() throws Exception {
    String sql = "SELECT id FROM events ORDER BY id";
    try (Connection strict = cluster.connect(0, "ana", "options=-c statement_timeout=3s");
        Connection lenient =
            cluster.connect(
                0,
                "ana",
                "options=-c crosswind.skip_unreachable_partitions=on -c crosswind.notices=off -c statement_timeout=3s");
        var statement = lenient.createStatement();
        var client = new ApiClient(cluster, 0, "ana", "")) {
      assertThat(TestCluster.readRows(statement.executeQuery(sql))).containsExactly("1", "2");
      assertThat((Object) statement.getWarnings()).isNull();

      setCrmReachable(false, client);
      assertThat(TestCluster.readRows(statement.executeQuery(sql))).containsExactly("2");
      assertThat(statement.getWarnings().getMessage()).endsWith("skipped_sources=crm");
      assertThatThrownBy(() -> queryRows(strict, sql)).isInstanceOf(SQLException.class);
      assertThatThrownBy(() -> queryRows(lenient, "SELECT FROM events, customers"))
          .isInstanceOf(SQLException.class);
      String path =
          client.waitForQuery(
              client.sendRequest(
                  "POST",
                  "/v1/queries",
                  "{\"sql\": \"%s\", \"settings\": {\"crosswind.skip_unreachable_partitions\": true}}"
                      .formatted(sql)));
      assertThat(client.getPath(path).body()).contains("\"skipped_sources\":[\"crm\"]");
      assertThat(client.getPath(path + "/results").body())
          .contains("\"rows\":[[\"2\"]]", "\"skipped_sources\":[\"crm\"]");
      assertThat(
              client
                  .getPath(path + "/results?format=csv")
                  .headers()
                  .firstValue("Crosswind-Skipped-Sources"))
          .contains("crm");
      setCrmReachable(true, client);
    }
  }

  @Test
  void expiresSmallAndLargeResults() throws Exception {
    try (var client = new ApiClient(cluster, 0, "ana", "")) {
      List<String> paths = new ArrayList<>();
      for (int rowCount : List.of(0, 1, 5000)) {
        String path =
            client.waitForQuery(client.postSql("SELECT id FROM orders WHERE id <= " + rowCount))
                + "/results";
        assertThat(client.getPath(path).parseJson().get("rows")).hasSize(rowCount);
        assertThat(client.getPath(path + "?cursor=1").status()).isEqualTo(400);
        paths.add(path);
      }
      paths.forEach(path -> TestPostgres.waitUntil(() -> client.getPath(path).status() == 410));
    }
  }

  private static void setCrmReachable(boolean isReachable, ApiClient client) {
    cluster
        .getSource()
        .executeScript("postgres", "ALTER DATABASE crm ALLOW_CONNECTIONS " + isReachable);
    cluster
        .getSource()
        .executeScript(
            "postgres",
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'crm' AND NOT "
                + isReachable);
    TestPostgres.waitUntil(() ->
        client.getPath("/v1/cluster").body().contains("\"is_reachable\":false") != isReachable);
  }
}
