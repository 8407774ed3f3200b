package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static io.crosswind.server.source.TestGateway.queryValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.catalog.CheckReport;
import io.crosswind.server.catalog.SourceChecker;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.postgres.TestStandby;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server refuses a function that only the lag of its replica needs. */
class RefusedLogPositionTest {
  private static final String SET_UP_SQL =
      "CREATE TABLE t AS SELECT 1 AS a; REVOKE EXECUTE ON FUNCTION pg_control_system FROM PUBLIC";

  @TempDir Path directory;

  /** With 3 connections, the failing statement runs in the transaction that holds the snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void primaryKeepsItsSnapshots(int maxConnections, @TempDir Path serverDirectory)
      throws IOException {
    try (var primary = new TestPostgres(serverDirectory);
        var replica = new TestStandby(primary, "")) {
      replica.replicateScript(SET_UP_SQL);
      try (var gateway = new TestGateway(createConfig(primary, replica, maxConnections), 1);
          SnapshotLease lease = gateway.openSnapshot()) {
        assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");
        primary.executeScript("postgres", "UPDATE t SET a = 2");
        ServerSession session =
            gateway.gateway.getServer("s").awaitSession(new CancellationToken());

        assertThatThrownBy(session::readLogPosition).hasMessageContaining("pg_control_system");

        assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");
        try (SnapshotLease laterLease = gateway.openSnapshot()) {
          assertThat(queryValue(laterLease, "TABLE public.t")).isEqualTo("2");
        }
        assertThat(gateway.gateway.getServer("r").isLagging()).isTrue();

        replica.replicateScript("GRANT EXECUTE ON FUNCTION pg_control_system TO reader");
        waitUntil(() -> !gateway.gateway.getServer("r").isLagging());
        assertThat(session.findFailure()).isEmpty();
      }
    }
  }

  @Test
  void checkReportsItOnlyIfThereIsAReplica(@TempDir Path serverDirectory) throws IOException {
    try (var primary = new TestPostgres(serverDirectory);
        var replica = new TestStandby(primary, "")) {
      replica.replicateScript(SET_UP_SQL);

      assertThat(formatCheckReport(createConfig(primary, replica, 20)))
          .contains("source \"s\": its log position cannot be read", "pg_control_system");
      assertThat(formatCheckReport(TestGateway.createConfig(directory, primary.getPort(), 20)))
          .contains("errors: 0");
    }
  }

  private static String formatCheckReport(ClusterConfig config) {
    var report = new CheckReport();
    new SourceChecker(new PostgresDriver(_ -> null), config, report).checkSources();
    return report.formatReport();
  }

  private ClusterConfig createConfig(TestPostgres primary, TestStandby replica, int maxConnections)
      throws IOException {
    return TestConfigs.createConfig(
        directory,
        1,
        """
        sources: [{name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres', max_connections: %d,
          replicas: [{name: r, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres'}]}]
        """
            .formatted(primary.getPort(), maxConnections, replica.getPort()));
  }
}
