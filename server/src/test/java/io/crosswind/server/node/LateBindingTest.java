package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.postgres.TestStandby;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Queues statements at a primary and its replica, and then unblocks only the replica. */
class LateBindingTest {
  private static final int QUERY_COUNT = 16;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String GATE_SQL =
      """
      CREATE FUNCTION wait_for_gate() RETURNS boolean LANGUAGE sql SET lock_timeout = 0
        AS 'SELECT pg_advisory_xact_lock_shared(42)::text IS NOT NULL';
      CREATE VIEW gate AS SELECT 40000::bigint AS id WHERE wait_for_gate()
      """;

  @Test
  void queuedStatementMovesAfterLossOfNodeThatHasSentItsRows() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var standby = new TestStandby(cluster.getSource(), "");
        var client = new ApiClient(cluster, 0, "root", "");
        PostgresConnection primaryGate = cluster.getSource().openConnection("postgres")) {
      standby.replicateScript(GATE_SQL);
      addReplicatedSource(cluster, standby);
      primaryGate.executeScript("SELECT pg_advisory_lock(42)");

      List<String> paths = new ArrayList<>();
      long earlierMoveCount;
      try (PostgresConnection replicaGate = standby.openConnection()) {
        replicaGate.executeScript("SELECT pg_advisory_lock(42)");
        for (int index = 0; index < QUERY_COUNT; index++) {
          paths.add(submitQuery(client));
        }
        cluster.stopNode(1);
        TestPostgres.waitUntil(() -> client.getPath("/v1/cluster").body().contains("dead"));
        cluster.startNode(1);
        cluster.waitUntilReady(1);
        earlierMoveCount = countMoves(client, paths);
      }

      await().atMost(TIMEOUT).until(() -> countMoves(client, paths) > earlierMoveCount);
      primaryGate.executeScript("SELECT pg_advisory_unlock(42)");
      for (String path : paths) {
        JsonNode report = client.getPath(path + "?wait_ms=30000").parseJson();
        assertThat(report.path("state").asText()).as(report::toString).isEqualTo("succeeded");
        assertThat(report.path("row_count").asInt()).isEqualTo(1);
      }
    }
  }

  private static void addReplicatedSource(TestCluster cluster, TestStandby standby)
      throws Exception {
    UnaryOperator<String> change =
        text ->
            text.replace("limits: {", "limits: {max_queue_ms: 100000000, ")
                .replace(
                    "sources:\n",
                    """
                    sources:
                      - {name: s, region: r0, max_connections: 12, url: 'postgresql://reader@127.0.0.1:%d/postgres',
                         replicas: [{name: copy, region: r0, max_connections: 5, url: 'postgresql://reader@127.0.0.1:%d/postgres'}]}
                    """
                        .formatted(cluster.getSource().getPort(), standby.getPort()));
    cluster.waitForGateways();
    for (int index = 0; index < 3; index++) {
      cluster.updateConfig(index, change);
    }
    TestPostgres.waitUntil(() -> cluster.runQuery(0, "TABLE s.gate").equals("40000"));
  }

  /** Returns the query's path once node 1 has sent its row. */
  private static String submitQuery(ApiClient client) throws Exception {
    String path =
        client
            .postSql(
                "SELECT id FROM s.gate FULL JOIN (SELECT max(id) AS id FROM orders) o USING (id)")
            .headers()
            .firstValue("Location")
            .orElseThrow();
    await()
        .atMost(TIMEOUT)
        .until(() ->
            client
                .getPath(path)
                .parseJson()
                .path("stages")
                .valueStream()
                .filter(stage -> stage.path("node").asText().equals("n1"))
                .anyMatch(stage -> stage.path("bytes").asLong() > 0));
    return path;
  }

  /** Counts the switches by late binding, except in queries that were retried without node 1. */
  private static long countMoves(ApiClient client, List<String> paths) throws IOException {
    long moveCount = 0;
    for (String path : paths) {
      JsonNode switches = client.getPath(path).parseJson().path("switches");
      if (!switches.findValuesAsText("kind").contains("recovery")) {
        moveCount +=
            switches.findValuesAsText("reason").stream()
                .filter(reason -> reason.startsWith("late binding"))
                .count();
      }
    }
    return moveCount;
  }
}
