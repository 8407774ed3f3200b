package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryStatusTest {
  @Test
  void knownIdempotencyKeyReturnsItsIdWhateverTheBody() throws Exception {
    try (var client = new ApiClient(TestCluster.getOpen(), 0, "root", "")) {
      String[] header = {"Idempotency-Key", "known-key"};
      JsonNode first = client.postSql("TABLE sales.slow_rows", header).parseJson();
      for (int round = 0; round < 2; round++) {
        assertThat(client.postSql("SELECT FROM no_such_table", header).parseJson())
            .isEqualTo(first);
        assertThat(client.sendRequest("POST", "/v1/queries", "{", header).parseJson())
            .isEqualTo(first);
        client.sendRequest("DELETE", "/v1/queries/" + first.path("id").asText(), "");
      }
      assertThat(client.postSql("SELECT FROM no_such_table", "Idempotency-Key", "new-key").status())
          .isEqualTo(400);
    }
  }

  @Test
  void errorLargerThanALogEntryStillFailsTheQuery() throws Exception {
    try (var client = new ApiClient(TestCluster.getOpen(), 0, "root", "")) {
      String path =
          client.waitForQuery(
              client.postSql("SELECT repeat(name, 800000)::int FROM customers WHERE id = 1"));
      JsonNode report = client.getPath(path).parseJson();
      assertThat(report.path("state").asText()).isEqualTo("failed");
      assertThat(report.path("error").path("sqlstate").asText()).isEqualTo("22P02");
      assertThat(report.path("error").path("message").asText()).hasSize(4_096).endsWith("...");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "repeat(left(name, 8), 100000)::int",
        "('{' || repeat(left(name, 8), 100000))::int[]",
        "repeat(left(name, 8), 100000)::json"
      })
  void truncatesAnErrorThatQuotesALargeValue(String expression) throws Exception {
    try (Connection connection = TestCluster.getOpen().connect(0, "root")) {
      String sql = "SELECT %s FROM customers WHERE id = 1".formatted(expression);
      assertThatThrownBy(() -> TestCluster.queryRows(connection, sql))
          .hasFieldOrPropertyWithValue("SQLState", "22P02")
          .satisfies(failure -> assertThat(failure.getMessage().length()).isLessThan(200_000));
    }
  }

  /** A data error is retried with a plan without rewrites. */
  @Test
  void reportShowsARestartAndTheStagesThatItAbandoned() throws Exception {
    try (var client = new ApiClient(TestCluster.getOpen(), 0, "root", "")) {
      JsonNode report =
          client
              .getPath(client.waitForQuery(client.postSql("SELECT 1 / (id - id) FROM customers")))
              .parseJson();
      JsonNode restart = report.path("switches").path(0);
      assertThat(restart.path("reason").asText())
          .as(report.toString())
          .isEqualTo("restart after: division by zero");
      assertThat(restart.path("abandoned_stages")).isNotEmpty();
      assertThat(report.path("stages").findValuesAsText("id")).doesNotHaveDuplicates();
      assertThat(report.path("stages").findValuesAsText("is_in_final_plan"))
          .contains("false", "true");
    }
  }

  @Test
  void nodeWithoutQuorumAnswers503UnlessItKnowsTheFinalState() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        var client = new ApiClient(cluster, 0, "root", "")) {
      String finishedPath =
          client.waitForQuery(client.postSql("SELECT 1", "Idempotency-Key", "finished"));
      String runningPath =
          client
              .postSql("SELECT pg_sleep(5) FROM customers", "Idempotency-Key", "running")
              .headers()
              .firstValue("Location")
              .orElseThrow();
      cluster.stopNode(1);
      TestPostgres.waitUntil(() -> client.getPath("/v1/health").status() == 503);

      TestPostgres.waitUntil(() -> client.getPath(runningPath).status() == 503);
      assertThat(client.getPath(runningPath + "/results").status()).isEqualTo(503);
      assertThat(client.postSql("SELECT FROM no_such_table", "Idempotency-Key", "running").status())
          .isEqualTo(503);
      assertThat(client.getPath(finishedPath).status()).isEqualTo(200);
      assertThat(
              client
                  .postSql("SELECT 1", "Idempotency-Key", "finished")
                  .headers()
                  .firstValue("Location"))
          .contains(finishedPath);
      cluster.startNode(1);
      cluster.waitUntilReady(0);
      client.sendRequest("DELETE", runningPath, "");
    }
  }

  /** The log's clock stops with the cluster, and bounds a timeout's age only to within a minute. */
  @Test
  void actualTimeIncludesAnOutageOfTheCluster() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var client = new ApiClient(cluster, 0, "root", "")) {
      cluster.stopNode(0);
      String path;
      try (NodeProcess node = NodeProcess.startNode(cluster.getDirectory(), cluster.getNode(0))) {
        node.waitUntilQuerySucceeds("SELECT count(*) FROM orders");
        path =
            client.postSql("TABLE sales.slow_rows").headers().firstValue("Location").orElseThrow();
        node.process().destroyForcibly();
      }
      cluster
          .getSource()
          .executeScript("sales", "CREATE OR REPLACE VIEW slow_rows AS SELECT 1 AS id");
      Thread.sleep(65_000);
      cluster.startNode(0);
      TestPostgres.waitUntil(() -> client.getPath(path).body().contains("succeeded"));

      assertThat(client.getPath(path).parseJson().path("actual_ms").asLong()).isGreaterThan(65_000);
    }
  }
}
