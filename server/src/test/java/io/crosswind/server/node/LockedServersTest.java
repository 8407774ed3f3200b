package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.postgres.TestStandby;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A statement reaches its lock timeout at a primary and at its replica. */
class LockedServersTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final String GATE_SQL =
      """
      CREATE FUNCTION pass_gate() RETURNS boolean LANGUAGE sql SET lock_timeout = '1s'
        AS 'SELECT pg_advisory_xact_lock_shared(42)::text IS NOT NULL';
      CREATE VIEW gate AS SELECT 1 AS id WHERE pass_gate()
      """;

  private static final String WAITERS_SQL =
      "SELECT count(*) FROM pg_locks WHERE objid = 42 AND NOT granted";

  @Test
  void retriesAlternateUntilOneServerIsUnlocked() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var standby = new TestStandby(cluster.getSource(), "");
        PostgresConnection primaryGate = cluster.getSource().openConnection("postgres");
        PostgresConnection replicaGate = standby.openConnection()) {
      TestPostgres primary = cluster.getSource();
      standby.replicateScript(GATE_SQL);
      cluster.updateConfig(
          0,
          text ->
              text.replace(
                  "sources:\n",
                  """
                  planner: {reoptimization: false, live_costs: false}
                  sources:
                    - {name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres',
                       replicas: [{name: copy, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres'}]}
                  """
                      .formatted(primary.getPort(), standby.getPort())));
      TestPostgres.waitUntil(() -> cluster.runQuery(0, "TABLE s.gate").equals("1"));
      primaryGate.executeScript("SELECT pg_advisory_lock(42)");
      replicaGate.executeScript("SELECT pg_advisory_lock(42)");

      var answer =
          CompletableFuture.supplyAsync(
              () -> cluster.runQuery(0, "TABLE s.gate"), Thread::startVirtualThread);
      for (int round = 0; round < 2; round++) {
        await().atMost(TIMEOUT).until(() -> primary.queryLong(WAITERS_SQL) > 0 || answer.isDone());
        await().atMost(TIMEOUT).until(() -> standby.queryLong(WAITERS_SQL) > 0 || answer.isDone());
      }
      primaryGate.executeScript("SELECT pg_advisory_unlock(42)");

      assertThat(answer).succeedsWithin(TIMEOUT).isEqualTo("1");
    }
  }

  @Test
  void retryReturnsToAPrimaryWhoseGatewayHasClosedItsConnections() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var standby = new TestStandby(cluster.getSource(), "");
        PostgresConnection primaryGate = cluster.getSource().openConnection("postgres");
        PostgresConnection replicaGate = standby.openConnection()) {
      TestPostgres primary = cluster.getSource();
      standby.replicateScript(
          """
          CREATE FUNCTION pass_gate() RETURNS boolean LANGUAGE sql SET lock_timeout = 0 AS $$
            SELECT set_config('lock_timeout', '100ms', true) WHERE pg_is_in_recovery();
            SELECT pg_advisory_xact_lock_shared(42)::text IS NOT NULL $$;
          CREATE VIEW gate AS SELECT pg_is_in_recovery() AS is_replica WHERE pass_gate()
          """);
      String sourcesText =
          """
          planner: {reoptimization: false, live_costs: false}
          sources:
            - {name: s, region: remote, url: 'postgresql://reader@127.0.0.1:%d/postgres', max_connections: 9,
               replicas: [{name: copy, region: r0, max_connections: 7, url: 'postgresql://reader@127.0.0.1:%d/postgres'}]}
          """
              .formatted(primary.getPort(), standby.getPort());
      cluster.updateConfig(0, text -> text.replace("sources:\n", sourcesText));
      TestPostgres.waitUntil(() -> cluster.runQuery(0, "TABLE s.gate").equals("t"));
      primaryGate.executeScript("SELECT pg_advisory_lock(42)");
      replicaGate.executeScript("SELECT pg_advisory_lock(42)");

      var answer =
          CompletableFuture.supplyAsync(
              () -> cluster.runQuery(0, "TABLE s.gate"), Thread::startVirtualThread);
      await().atMost(TIMEOUT).until(() -> primary.queryLong(WAITERS_SQL) > 0);
      long backendPid = primary.queryLong(WAITERS_SQL.replace("count(*)", "max(pid)"));
      cluster.updateConfig(
          0,
          text ->
              text.replace(
                  "sources:\n",
                  sourcesText.replace(
                      "/postgres', max_connections: 9",
                      "/postgres?sslmode=disable', max_connections: 9")));
      await()
          .atMost(TIMEOUT)
          .until(() -> primary.queryLong(WAITERS_SQL + " AND pid = " + backendPid) == 0);
      primaryGate.executeScript("SELECT pg_advisory_unlock(42)");

      assertThat(answer).succeedsWithin(TIMEOUT).isEqualTo("f");
    }
  }
}
