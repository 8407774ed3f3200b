package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.server.IntermittentFailure;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Runs queries on node 0 while node 1, the other voter and the gateway of sales, is down. */
class QuorumLossTest {
  private static final String LOCKED_VIEW =
      """
      CREATE FUNCTION wait_for_lock() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
        WHILE NOT pg_try_advisory_xact_lock_shared(42) LOOP PERFORM pg_sleep(0.05); END LOOP;
        RETURN true;
      END $$;
      CREATE VIEW locked_row AS SELECT wait_for_lock();
      SELECT pg_advisory_lock(42)
      """;

  @Test
  void retentionOfAnInlineResultStartsAtTheCommit() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection lockHolder = cluster.getSource().openConnection("crm")) {
      cluster.waitForGateways();
      cluster.updateConfig(0, QuorumLossTest::shortenRetention);
      lockHolder.executeScript(LOCKED_VIEW);
      String path = startQuery(cluster, client, "TABLE crm.locked_row");

      cluster.stopNode(1);
      lockHolder.executeScript("SELECT pg_advisory_unlock(42)");
      Thread.sleep(Duration.ofSeconds(13));
      cluster.startNode(1);
      cluster.updateConfig(1, QuorumLossTest::shortenRetention);

      assertThat(waitForReport(client, path).path("state").asText()).isEqualTo("succeeded");
      assertThat(client.getPath(path + "/results").status()).isEqualTo(200);
      await()
          .atMost(Duration.ofSeconds(40))
          .until(() -> client.getPath(path + "/results").status() == 410);
    }
  }

  @Test
  void queryWaitsForTheFailoverOfItsGateway() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection lockHolder = cluster.getSource().openConnection("sales")) {
      lockHolder.executeScript(LOCKED_VIEW);
      String path;
      try (NodeProcess gateway = restartAsProcess(cluster)) {
        path = startQuery(cluster, client, "TABLE sales.locked_row");
        gateway.process().destroyForcibly();
      }
      lockHolder.executeScript("SELECT pg_advisory_unlock(42)");
      Thread.sleep(Duration.ofSeconds(28));
      cluster.startNode(1);

      JsonNode report = waitForReport(client, path);
      assertThat(report.path("state").asText()).as(report.toString()).isEqualTo("succeeded");
    }
  }

  @Test
  void queryOutlastsTheConnectionFailuresOfAGatewayThatNoQuorumCanReplace() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection lockHolder = cluster.getSource().openConnection("crm")) {
      cluster.waitForGateways();
      lockHolder.executeScript(LOCKED_VIEW);
      String path = startQuery(cluster, client, "TABLE crm.locked_row");

      cluster.stopNode(1);
      lockHolder.executeScript("ALTER ROLE reader NOLOGIN");
      lockHolder.executeScript(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'reader'");
      Thread.sleep(Duration.ofSeconds(5));
      cluster.startNode(1);
      TestPostgres.waitUntil(() -> cluster.runQuery(0, "SELECT 1").equals("1"));
      // A new quorum needs time to replace the gateway.
      Thread.sleep(Duration.ofSeconds(2));
      lockHolder.executeScript("ALTER ROLE reader LOGIN; SELECT pg_advisory_unlock(42)");

      JsonNode report = waitForReport(client, path);
      assertThat(report.path("state").asText()).as(report.toString()).isEqualTo("succeeded");
    }
  }

  @Test
  @IntermittentFailure("an election, a gateway change and a commit can outlast each gap")
  void queryFinishesBetweenRepeatedOutagesOfTheQuorum() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection lockHolder = cluster.getSource().openConnection("sales")) {
      cluster.waitForGateways();
      lockHolder.executeScript(LOCKED_VIEW);
      String path = startQuery(cluster, client, "TABLE sales.locked_row");
      long startNanos = System.nanoTime();

      String state;
      do {
        cluster.stopNode(1);
        lockHolder.executeScript("SELECT pg_advisory_unlock_all()");
        Thread.sleep(Duration.ofSeconds(30));
        cluster.startNode(1);
        Thread.sleep(Duration.ofSeconds(2));
        state = client.getPath(path).parseJson().path("state").asText();
      } while (!state.equals("succeeded")
          && Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() < 90);

      assertThat(state).isEqualTo("succeeded");
    }
  }

  @Test
  void statementTimeoutEndsTheWaitForTheSave() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        NodeProcess voter = restartAsProcess(cluster);
        Connection connection = cluster.connect(0, "root");
        Statement statement = connection.createStatement()) {
      statement.execute("TABLE customers; SET statement_timeout = 300");
      try {
        TestCluster.runProcess(
            new ProcessBuilder("/bin/sh", "-c", "kill -STOP " + voter.process().pid()), "");
        assertThatThrownBy(() -> statement.execute("TABLE customers"))
            .hasMessageContaining("statement timeout");
      } finally {
        voter.process().destroyForcibly();
      }
    }
  }

  /** Lets a test kill node 1, which would hand over its servers if it were shut down. */
  private static NodeProcess restartAsProcess(TestCluster cluster) throws IOException {
    cluster.stopNode(1);
    NodeProcess node = NodeProcess.startNode(cluster.getDirectory(), cluster.getNode(1));
    node.waitUntilQuerySucceeds("SELECT count(*) FROM orders");
    cluster.waitForGateways();
    return node;
  }

  private static String shortenRetention(String configText) {
    return configText.replace("limits: {", "limits: {result_retention_s: 10, ");
  }

  /** Returns the query's path once its statement is running at the source. */
  private static String startQuery(TestCluster cluster, ApiClient client, String sql) {
    String path = client.postSql(sql).headers().firstValue("Location").orElseThrow();
    TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
    return path;
  }

  private static JsonNode waitForReport(ApiClient client, String path) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> client.getPath(path).parseJson(),
            report -> report.path("state").asText().matches("succeeded|failed"));
  }
}
