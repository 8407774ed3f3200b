package io.crosswind.server.source;

import static io.crosswind.server.source.TestGateway.queryValue;
import static io.crosswind.server.source.TestGateway.startTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.postgres.TestStandby;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shows the known issues of snapshots and connections. */
class OpenSourceBugsTest {
  @TempDir Path directory;
  private TestPostgres server;

  @BeforeEach
  void startServer(@TempDir Path serverDirectory) {
    server = new TestPostgres(serverDirectory);
    server.executeScript("postgres", "CREATE TABLE t AS SELECT generate_series(1, 100) AS a");
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  /** Shows that the source alone has the anomaly of the previous test, in one statement. */
  @Test
  void sourceAloneLosesTheRowsOfAForeignTableThatItsServerRewrites() {
    createForeignTables();
    try (PostgresConnection loader = server.openConnection("remote")) {
      loader.executeScript("BEGIN; TRUNCATE second; INSERT INTO second TABLE first");
      var rowCount = startTask(() -> server.queryLong("SELECT count(*) FROM second"));
      TestPostgres.waitUntil(
          () -> server.queryLong("SELECT count(*) FROM pg_locks WHERE NOT granted") == 1);
      loader.executeScript("COMMIT");

      assertThat(rowCount.join()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 8})
  void rotatesTransactionsUnderOverlappingQueries(int maxConnections) throws IOException {
    assertThat(measureTransactionAgeSeconds(maxConnections)).isLessThan(10);
  }

  @Test
  @ExpectedToFail(value = "a single exporter cannot rotate", withExceptions = AssertionError.class)
  void rotatesTransactionsUnderOverlappingQueriesWithFewConnections() throws IOException {
    assertThat(measureTransactionAgeSeconds(3)).isLessThan(10);
  }

  @Test
  void statementSurvivesAServerThatRespondsLate() throws IOException {
    try (var proxy = new TestProxy(server.getPort(), Duration.ZERO);
        var gateway = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 10), 1);
        SnapshotLease lease = gateway.openSnapshot()) {
      queryValue(lease, "SELECT 1");
      proxy.holdResponses();
      var rowCount = startTask(() -> queryValue(lease, "SELECT count(*) FROM public.t"));
      rowCount.exceptionally(_ -> "").completeOnTimeout("", 30, TimeUnit.SECONDS).join();
      proxy.releaseResponses();
      assertThat(rowCount).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("100");
    }
  }

  @Test
  @ExpectedToFail(
      value = "only a log position that was read at the primary proves a replica's lag",
      withExceptions = AssertionError.class)
  void readsAStreamingReplicaWhosePrimaryOnlyTheNodesCannotReach() throws Exception {
    try (var standby = new TestStandby(server, "");
        var proxy = new TestProxy(server.getPort(), Duration.ZERO);
        TestCluster cluster =
            TestCluster.startWithConfig(text ->
                text.replace(
                    "sources:\n",
                    """
                    sources:
                      - {name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres',
                         replicas: [{name: copy, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres'}]}
                    """
                        .formatted(proxy.getPort(), standby.getPort())));
        Connection connection = cluster.connect(0, "root")) {
      String sql = "SELECT count(*) FROM s.t";
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> TestCluster.queryRows(connection, sql), List.of("100")::equals);
      proxy.holdResponses();
      Thread.sleep(Duration.ofSeconds(11));
      standby.replicateScript("INSERT INTO t VALUES (0)");
      assertThatCode(
              () -> assertThat(TestCluster.queryRows(connection, sql)).containsExactly("101"))
          .doesNotThrowAnyException();
    }
  }

  private void createForeignTables() {
    server.executeScript("postgres", "CREATE DATABASE remote");
    server.executeScript(
        "remote",
        "CREATE TABLE first AS SELECT generate_series(1, 100) AS a; CREATE TABLE second AS TABLE first");
    server.executeScript(
        "postgres",
        """
        CREATE EXTENSION postgres_fdw;
        CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'remote');
        CREATE USER MAPPING FOR PUBLIC SERVER remote OPTIONS (password_required 'false');
        IMPORT FOREIGN SCHEMA public FROM SERVER remote INTO public
        """
            .formatted(server.getPort()));
  }

  /** Returns the age of the oldest transaction after 12 s of leases that overlap without a gap. */
  private long measureTransactionAgeSeconds(int maxConnections) throws IOException {
    try (var gateway =
        new TestGateway(TestGateway.createConfig(directory, server.getPort(), maxConnections), 1)) {
      SnapshotLease lease = gateway.openSnapshot();
      for (int index = 0; index < 24; index++) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
        SnapshotLease nextLease = gateway.openSnapshot();
        queryValue(nextLease, "SELECT 1");
        lease.close();
        lease = nextLease;
      }
      try (var _ = lease) {
        return server.queryLong(
            "SELECT extract(epoch FROM now() - min(xact_start))::int FROM pg_stat_activity WHERE usename = 'reader'");
      }
    }
  }

  @Test
  void standbyAtTheUrlIsNotReadBehindASilentLink() throws Exception {
    try (var standby = new TestStandby(server, "");
        var proxy = new TestProxy(server.getPort(), Duration.ZERO)) {
      standby.executeSql(
          "ALTER SYSTEM SET primary_conninfo = 'host=127.0.0.1 user=postgres port=%d'"
              .formatted(proxy.getPort()));
      standby.executeSql("ALTER SYSTEM SET wal_receiver_timeout = '1h'");
      standby.restartServer();
      standby.replicateScript("INSERT INTO t VALUES (0)");
      proxy.holdResponses();
      server.executeScript("postgres", "INSERT INTO t VALUES (0)");
      Thread.sleep(Duration.ofSeconds(11));
      try (var gateway =
              new TestGateway(TestGateway.createConfig(directory, standby.getPort(), 10), 1);
          SnapshotLease lease = gateway.openSnapshot()) {
        assertThatThrownBy(() -> TestGateway.queryValue(lease, "SELECT count(*) FROM public.t"))
            .hasMessageContaining("the limit is 10.0 s");
      }
    }
  }

  /** The bound is the lag limit and 60 s. Only {@code direct} has verified its sender's role. */
  @Test
  void cascadingStandbyIsNotReadBehindADisconnectedSender() throws Exception {
    String senderSql =
        "ALTER SYSTEM SET primary_conninfo = 'host=127.0.0.1 user=postgres port=%d %s'";
    try (var sender = new TestStandby(server, "");
        var standby = new TestStandby(server, "");
        var direct = new TestStandby(server, "")) {
      standby.executeSql(senderSql.formatted(sender.getPort(), ""));
      standby.restartServer();
      direct.executeSql(senderSql.formatted(server.getPort(), "target_session_attrs=primary"));
      direct.restartServer();
      standby.replicateScript("GRANT pg_read_all_stats TO reader");
      sender.executeSql("ALTER SYSTEM SET primary_conninfo = ''");
      sender.executeSql("SELECT pg_reload_conf()");
      TestPostgres.waitUntil(
          () -> sender.queryLong("SELECT count(*) FROM pg_stat_wal_receiver") == 0);
      server.executeScript("postgres", "INSERT INTO t VALUES (-1)");
      Thread.sleep(Duration.ofSeconds(71));
      String sql = "SELECT count(*) FROM public.t AS t (id) WHERE id = -1";
      try (var gateway =
              new TestGateway(TestGateway.createConfig(directory, standby.getPort(), 10), 1);
          SnapshotLease lease = gateway.openSnapshot()) {
        assertThatThrownBy(() -> TestGateway.queryValue(lease, sql))
            .hasMessageContainingAll("the limit is 10.0 s", "list this server under replicas");
      }
      try (var gateway =
              new TestGateway(TestGateway.createConfig(directory, direct.getPort(), 10), 1);
          SnapshotLease lease = gateway.openSnapshot()) {
        assertThat(TestGateway.queryValue(lease, sql)).isEqualTo("1");
      }
    }
  }
}
