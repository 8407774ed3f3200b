package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.local.process.PostgresInstallation;
import io.crosswind.server.pgwire.RawClient;
import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DrainingLoginTest {
  @Test
  void libpqMovesOnToItsNextHostAndPoolsDropIdleConnections() throws SQLException {
    try (TestCluster cluster = TestCluster.startUnshared(2);
        Connection earlier = cluster.connect(1, "root");
        Connection inTransaction = cluster.connect(1, "root")) {
      inTransaction.setAutoCommit(false);
      TestCluster.queryRows(inTransaction, "SHOW TimeZone");
      cluster.getCluster(1).beginDrain();

      String output =
          TestCluster.runProcess(
              new ProcessBuilder(
                  PostgresInstallation.findBinaryDirectory().resolve("psql").toString(),
                  "-XAtq",
                  "host=127.0.0.1,127.0.0.1 port=%d,%d dbname=crosswind user=root"
                      .formatted(cluster.getNode(1).sqlPort(), cluster.getNode(0).sqlPort())),
              "\\echo :PORT\n");

      assertThat(output.strip()).isEqualTo(Integer.toString(cluster.getNode(0).sqlPort()));
      assertThat(cluster.runQuery(1, "SELECT 1")).startsWith("57P03").contains("shutting down");
      TestPostgres.waitUntil(() -> !isValid(earlier));
      assertThat(inTransaction.isValid(0)).isTrue();
    }
  }

  @Test
  void answersAStatementThatWasStillBeingPreparedWhenTheNodeBeganToStop() throws Exception {
    String sql = "SELECT count(*) FROM customers c JOIN orders o USING (id)";
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var client = new RawClient(cluster.getNode(2).sqlPort())) {
      String expectedCount = cluster.runQuery(0, sql);
      client.sendStartup(3 << 16, "user", "root", "database", "crosswind");
      client.readResponses();
      client.addParse("", sql).sendBytes(new byte[0]);
      TestPostgres.waitUntil(() ->
          cluster
              .runQuery(0, "SELECT query FROM pg_stat_activity WHERE state = 'active'")
              .contains(sql));

      CompletableFuture<?> stop =
          CompletableFuture.runAsync(() -> cluster.stopNode(2), Thread::startVirtualThread);
      // An idle node exits after half a second.
      Thread.sleep(3_000);
      List<String> responses = client.addBind("", "", false).addMessage('E', "", 0).synchronize();

      assertThat(responses)
          .contains("C SELECT 1<00>")
          .anyMatch(response -> response.startsWith("D ") && response.endsWith(expectedCount));
      assertThat(stop).succeedsWithin(Duration.ofSeconds(60));
    }
  }

  @Test
  void clientThatIdlesAfterFlushDoesNotDelayAStop() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var client = new RawClient(cluster.getNode(0).sqlPort())) {
      client.sendStartup(3 << 16, "user", "root", "database", "crosswind");
      client.readResponses();
      client.addParse("", "TABLE customers").addMessage('H').readResponsesUntil('1');

      CompletableFuture<?> stop =
          CompletableFuture.runAsync(() -> cluster.stopNode(0), Thread::startVirtualThread);

      // limits.drain_timeout_ms is 20 s.
      assertThat(stop).succeedsWithin(Duration.ofSeconds(19));
    }
  }

  @Test
  void restartedNodeRefusesNoQueryBeforeItHasHadTimeToJoin() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3)) {
      List.of(1, 2).forEach(cluster::stopNode);
      cluster.stopNode(0);
      long startNanos = System.nanoTime();
      cluster.startNode(0);

      assertThat(cluster.runQuery(0, "SELECT count(*) FROM customers"))
          .startsWith("57P03")
          .contains("no quorum");

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(5));
    }
  }

  @Test
  void nodeThatLosesTheOtherVotersRefusesLogins() throws SQLException {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        Connection earlier = cluster.connect(2, "root")) {
      cluster.disconnectNode(2);

      TestPostgres.waitUntil(() ->
          cluster.runQuery(2, "SELECT 1").matches("57P03 FATAL.*cannot reach 2 of the 3 voters"));

      assertThat(TestCluster.queryRows(earlier, "SELECT 1")).containsExactly("1");
      assertThat(cluster.runQuery(0, "SELECT 1")).isEqualTo("1");
    }
  }

  private static boolean isValid(Connection connection) {
    try {
      return connection.isValid(0);
    } catch (SQLException failure) {
      throw new AssertionError(failure);
    }
  }
}
