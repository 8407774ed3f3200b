package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.postgres.TestStandby;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaggingReplicaTest {
  @Test
  void primaryAnswersUntilTheNearerReplicaHasReplayedAMigration(@TempDir Path serverDirectory)
      throws Exception {
    try (var primary = new TestPostgres(serverDirectory);
        var replica = new TestStandby(primary, "");
        var proxy = new TestProxy(primary.getPort(), Duration.ofMillis(60))) {
      replica.replicateScript("CREATE TABLE t AS SELECT 1 AS a; ANALYZE t");
      String sections =
          """
          limits: {max_replica_lag_ms: 3600000}
          sources:
            - {name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres',
               replicas: [{name: nearby, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres'}]}
          """
              .formatted(proxy.getPort(), replica.getPort());
      try (var cluster =
              TestCluster.startWithConfig(text ->
                  text.replaceAll("(?m)^limits:.*\n( .*\n)*", "").replace("sources:\n", sections));
          Connection connection = cluster.connect(0, "root")) {
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .until(() ->
                TestCluster.queryRows(connection, "EXPLAIN ANALYZE TABLE s.t")
                    .toString()
                    .contains("nearby"));
        replica.executeSql("SELECT pg_wal_replay_pause()");
        TestPostgres.waitUntil(() ->
            replica.queryLong("SELECT (pg_get_wal_replay_pause_state() = 'paused')::int") == 1);

        primary.executeScript("postgres", "ALTER TABLE t ADD b int DEFAULT 2");
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .until(() ->
                TestCluster.queryRows(connection, "EXPLAIN SELECT b FROM s.t")
                    .toString()
                    .contains("nearby"));

        assertThat(TestCluster.queryRows(connection, "EXPLAIN ANALYZE TABLE s.t"))
            .noneMatch(line -> line.contains("restart after"));
        assertThat(TestCluster.queryRows(connection, "TABLE s.t")).containsExactly("1|2");
      }
    }
  }
}
