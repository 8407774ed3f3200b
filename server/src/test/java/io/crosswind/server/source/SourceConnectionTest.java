package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static io.crosswind.server.source.TestGateway.createStatement;
import static io.crosswind.server.source.TestGateway.executeStatement;
import static io.crosswind.server.source.TestGateway.getError;
import static io.crosswind.server.source.TestGateway.queryValue;
import static io.crosswind.server.source.TestGateway.startTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.local.process.PostgresInstallation;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway's connections under unusual settings of the server, the database and the role. */
@Tag("slow")
class SourceConnectionTest {
  private static final String SESSION_COUNT_SQL =
      "SELECT count(*) FROM pg_stat_activity WHERE usename = 'reader'";
  private static final String SLEEP_COUNT_SQL = SESSION_COUNT_SQL + " AND wait_event = 'PgSleep'";

  private static TestPostgres server;

  @TempDir Path directory;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) {
    server = new TestPostgres(serverDirectory);
    server.executeScript(
        "postgres",
        "CREATE ROLE readers IN ROLE pg_read_all_data ROLE reader; CREATE TABLE t AS SELECT 1 AS a");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @AfterEach
  void resetRole() {
    server.executeScript(
        "postgres",
        "ALTER ROLE reader RESET ALL; SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'reader'");
    waitUntil(() -> server.queryLong(SESSION_COUNT_SQL) == 0);
  }

  @Test
  void fencesAndYieldsLocksIfTheRoleActsAsItsGroup() throws IOException {
    server.executeScript("postgres", "ALTER ROLE reader SET role = readers");
    ClusterConfig config = TestGateway.createConfig(directory, server.getPort(), 10);
    try (var older = new TestGateway(config, 1)) {
      assertThat(queryValue(older.openSnapshot(), "SELECT current_user")).isEqualTo("readers");
      var error =
          startTask(() -> getError(older.openSnapshot(), "SELECT a FROM public.t, pg_sleep(30)"));
      waitUntil(() -> server.queryLong(SLEEP_COUNT_SQL) == 1);
      server.executeScript("postgres", "BEGIN; LOCK t; COMMIT");
      assertThat(error.join().message()).contains("blocked another session");
      try (var newer = new TestGateway(config, 2)) {
        assertThat(queryValue(newer.openSnapshot(), "TABLE public.t")).isEqualTo("1");
      }
    }
  }

  @Test
  void yieldsToAConcurrentDetachButNotToAConcurrentIndexBuild() throws IOException {
    server.executeScript(
        "postgres",
        """
        CREATE TABLE events (id int) PARTITION BY LIST (id);
        CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1); INSERT INTO events VALUES (1)\
        """);
    String sql = "SELECT id FROM public.events, pg_sleep(%d)";
    try (var node = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 10), 1)) {
      var value =
          startTask(() -> {
            try (SnapshotLease lease = node.openSnapshot()) {
              return queryValue(lease, sql.formatted(4));
            }
          });
      waitUntil(() -> server.queryLong(SLEEP_COUNT_SQL) == 1);
      server.executeScript("postgres", "CREATE INDEX CONCURRENTLY ON events_1 (id)");
      assertThat(value.join()).isEqualTo("1");

      var error = startTask(() -> getError(node.openSnapshot(), sql.formatted(30)));
      waitUntil(() -> server.queryLong(SLEEP_COUNT_SQL) == 1);
      server.executeScript("postgres", "ALTER TABLE events DETACH PARTITION events_1 CONCURRENTLY");
      assertThat(error.join().message()).contains("blocked another session");
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 3, 6, true", "4, 3, 5, false", "2, 4, 6, false"})
  void fencesOnlyANodeOfItsOwnCluster(
      int logId, int clusterPort, int firstClusterPort, boolean isSameCluster) throws IOException {
    String text =
        """
        nodes: [{id: first, region: r0, host: 127.0.0.1, sql_port: 7, http_port: 8, cluster_port: %d},
          {id: n0, region: r0, host: 127.0.0.1, sql_port: 1, http_port: %d, cluster_port: %d}]
        sources: [{name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres'}]
        """;
    Path file = directory.resolve("crosswind.yaml");
    Files.writeString(file, text.formatted(5, 2, 3, server.getPort()));
    try (var older = new TestGateway(ConfigLoader.loadConfig(file), 1);
        SnapshotLease lease = older.openSnapshot()) {
      assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");
      Files.writeString(
          file, text.formatted(firstClusterPort, logId, clusterPort, server.getPort()));
      try (var newer = new TestGateway(ConfigLoader.loadConfig(file), 2)) {
        assertThat(queryValue(newer.openSnapshot(), "TABLE public.t")).isEqualTo("1");
        if (isSameCluster) {
          waitUntil(() -> !older.isReachable());
        } else {
          assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");
        }
      }
    }
  }

  @Test
  void snapshotSurvivesAHigherMaxConnections() throws IOException {
    try (var node = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 5), 1);
        SnapshotLease lease = node.openSnapshot()) {
      assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");
      Path file = directory.resolve("crosswind.yaml");
      Files.writeString(
          file, Files.readString(file).replace("max_connections: 5", "max_connections: 20"));

      node.gateway.updateConfig(ConfigLoader.loadConfig(file));

      assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");
      waitUntil(() -> server.queryLong(SESSION_COUNT_SQL) > 5);
    }
  }

  @Test
  void runningStatementSurvivesAChangeOfRole() throws IOException {
    assertStatementSurvivesAChangeOfRole("second_reader", 20);
  }

  @Test
  @ExpectedToFail(
      value = "max_connections does not suffice for the sessions of both roles",
      withExceptions = AssertionError.class)
  void runningStatementSurvivesAChangeOfRoleWithFewConnections() throws IOException {
    assertStatementSurvivesAChangeOfRole("third_reader", 8);
  }

  @Test
  @ExpectedToFail(
      value = "a gateway keeps the session of only one previous role",
      withExceptions = AssertionError.class)
  void runningStatementSurvivesTwoChangesOfRole() throws IOException {
    try (var node = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 20), 1);
        SnapshotLease lease = node.openSnapshot()) {
      var value = startTask(() -> queryValue(lease, "SELECT a FROM public.t, pg_sleep(20)"));
      waitUntil(() -> server.queryLong(SLEEP_COUNT_SQL) == 1);

      changeRole(node, "eighth_reader");
      changeRole(node, "ninth_reader");

      assertThat(value).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("1");
    }
  }

  private void assertStatementSurvivesAChangeOfRole(String role, int maxConnections)
      throws IOException {
    try (var node =
            new TestGateway(
                TestGateway.createConfig(directory, server.getPort(), maxConnections), 1);
        SnapshotLease lease = node.openSnapshot()) {
      var value = startTask(() -> queryValue(lease, "SELECT a FROM public.t, pg_sleep(5)"));
      waitUntil(() -> server.queryLong(SLEEP_COUNT_SQL) == 1);

      changeRole(node, role);

      assertThat(value).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("1");
    }
  }

  @Test
  void previousRoleSharesMaxConnectionsUntilItsLastLeaseCloses() throws IOException {
    String roleSql = "SELECT session_user::text";
    try (var node = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 20), 1)) {
      OwnedServer successor;
      try (SnapshotLease oldLease = node.openSnapshot()) {
        assertThat(queryValue(oldLease, roleSql)).isEqualTo("reader");

        changeRole(node, "fourth_reader");

        try (SnapshotLease newLease = node.openSnapshot()) {
          assertThat(queryValue(newLease, roleSql)).isEqualTo("fourth_reader");
        }
        assertThat(queryValue(oldLease, roleSql)).isEqualTo("reader");
        successor = node.gateway.getServer("s");
        // Two control connections and the one for a takeover are not available to statements.
        int remainingCount = 17 - successor.findSession().orElseThrow().getConnectionLimit();
        waitUntil(() -> countConnections("reader") <= remainingCount);
      }
      waitUntil(() -> countConnections("reader") == 0);
      waitUntil(() -> successor.findSession().orElseThrow().getConnectionLimit() == 17);
    }
  }

  @Test
  void takeoverClosesTheConnectionsOfThePreviousRole() throws IOException {
    try (var older = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 20), 1);
        SnapshotLease lease = older.openSnapshot()) {
      assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");
      changeRole(older, "fifth_reader");
      assertThat(queryValue(older.openSnapshot(), "TABLE public.t")).isEqualTo("1");
      assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");

      try (var _ = new TestGateway(older.gateway.getConfig(), 2)) {
        waitUntil(() -> countConnections("reader") == 0);
      }
    }
  }

  @Test
  void takeoverFromAnUnresponsiveGatewayClosesTheConnectionsOfThePreviousRole() throws IOException {
    try (var proxy = new TestProxy(server.getPort(), Duration.ZERO);
        var older = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 20), 1);
        SnapshotLease lease = older.openSnapshot()) {
      assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");

      changeRole(older, "sixth_reader");
      // A gateway that hangs before this has left nothing at the server that could act for it.
      waitUntil(
          () -> server.queryLong(SLEEP_COUNT_SQL + " AND application_name LIKE '% watchdog'") == 1);
      proxy.holdDisconnections();

      try (var newer = new TestGateway(older.gateway.getConfig(), 2)) {
        assertThat(queryValue(newer.openSnapshot(), "TABLE public.t")).isEqualTo("1");
        assertThat(countConnections("reader")).as("connections of the previous role").isZero();
      }
    }
  }

  @Test
  void loginInFlightDoesNotOutlastATakeoverFromAnUnresponsiveGateway() throws IOException {
    try (var proxy = new TestProxy(server.getPort(), Duration.ZERO);
        var older = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 20), 1);
        SnapshotLease lease = older.openSnapshot()) {
      assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");
      var firstLogin = proxy.holdLogins("reader");
      // More concurrent statements than warm workers cause a login.
      IntStream.range(0, 6)
          .mapToObj(_ ->
              startTask(() -> TestGateway.queryExclusively(lease, "SELECT 1 FROM pg_sleep(0.1)")))
          .toList()
          .forEach(CompletableFuture::join);
      assertThat(firstLogin).succeedsWithin(Duration.ofSeconds(60));

      changeRole(older, "tenth_reader");
      waitUntil(
          () -> server.queryLong(SLEEP_COUNT_SQL + " AND application_name LIKE '% watchdog'") == 1);
      proxy.holdDisconnections();

      try (var newer = new TestGateway(older.gateway.getConfig(), 2)) {
        assertThat(queryValue(newer.openSnapshot(), "TABLE public.t")).isEqualTo("1");
        waitUntil(() -> countConnections("reader") == 0);
        proxy.releaseLogins();
        waitUntil(() -> countConnections("reader") > 0);
        await().atMost(Duration.ofSeconds(45)).until(() -> countConnections("reader") == 0);
      }
    }
  }

  @Test
  void cancelledWatchdogRestartsAndKeepsTheLeasesOfThePreviousRole() throws IOException {
    String watchdogSql =
        "SELECT count(%s) FROM pg_stat_activity WHERE application_name LIKE '%% watchdog' AND wait_event = 'PgSleep' AND query_start > to_timestamp(%d / 1e6)";
    try (var node = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 20), 1);
        SnapshotLease lease = node.openSnapshot()) {
      assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");
      changeRole(node, "seventh_reader");
      waitUntil(() -> server.queryLong(watchdogSql.formatted("*", 0)) == 1);
      long cancellationMicros =
          server.queryLong("SELECT (1e6 * extract(epoch FROM now()))::bigint");

      waitUntil(() -> server.queryLong(watchdogSql.formatted("pg_cancel_backend(pid)", 0)) == 1);

      waitUntil(() -> server.queryLong(watchdogSql.formatted("*", cancellationMicros)) == 1);
      assertThat(queryValue(lease, "SELECT session_user::text")).isEqualTo("reader");
    }
  }

  private long countConnections(String role) {
    return server.queryLong(
        "SELECT count(*) FROM pg_stat_activity WHERE usename = '%s'".formatted(role));
  }

  private void changeRole(TestGateway node, String role) throws IOException {
    server.executeScript("postgres", "CREATE ROLE %s LOGIN IN ROLE readers".formatted(role));
    Path file = directory.resolve("crosswind.yaml");
    Files.writeString(file, Files.readString(file).replaceAll("//\\w*reader@", "//" + role + "@"));
    node.gateway.updateConfig(ConfigLoader.loadConfig(file));
  }

  @Test
  void takeoverWaitsForTheBackendsThatItHasTerminated() throws IOException {
    ClusterConfig config = TestGateway.createConfig(directory, server.getPort(), 8);
    try (var older = new TestGateway(config, 1)) {
      assertThat(queryValue(older.openSnapshot(), "TABLE public.t")).isEqualTo("1");
      waitUntil(() -> server.queryLong(SESSION_COUNT_SQL + " AND state LIKE 'idle%'") >= 6);
      long processId =
          server.queryLong(
              "SELECT pid FROM pg_stat_activity WHERE application_name LIKE '% worker' AND wait_event = 'ClientRead' ORDER BY state_change LIMIT 1");
      // A stopped backend exits late, like one of a server without free cores.
      sendSignal("STOP", processId);
      try (var newer = new TestGateway(config, 2)) {
        try {
          String newSessionCountSql = SESSION_COUNT_SQL + " AND application_name LIKE '% 2 %'";
          waitUntil(() -> server.queryLong(newSessionCountSql) > 0);
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(800));
        } finally {
          sendSignal("CONT", processId);
        }

        assertThat(queryValue(newer.openSnapshot(), "TABLE public.t")).isEqualTo("1");
        assertThat(
                server.queryLong(
                    "SELECT (1000 * extract(epoch FROM max(backend_start) - min(backend_start)))::int FROM pg_stat_activity WHERE application_name LIKE '% 2 %control'"))
            .isGreaterThanOrEqualTo(800);
      }
    }
  }

  @Test
  void snapshotHoldsNoLockOnACatalog() throws IOException {
    try (var gateway =
            new TestGateway(TestGateway.createConfig(directory, server.getPort(), 4), 1);
        SnapshotLease lease = gateway.openSnapshot()) {
      // At the second batch, the exporter's connection checks the table.
      queryValue(
          lease,
          "SELECT repeat('x', 100) FROM public.t, generate_series(1, 100000)",
          gateway.readVersion("t"));

      await()
          .atMost(Duration.ofSeconds(10))
          .until(() ->
              server.queryLong(
                      "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE usename = 'reader' AND locktype = 'relation'")
                  == 0);
      assertThat(queryValue(lease, "TABLE public.t")).isEqualTo("1");
    }
  }

  @Test
  void refusesTheSystemTrustStoreWithoutHostNameVerification() throws IOException {
    String sources =
        "sources: [{name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres?sslmode=require&sslrootcert=system'}]\n"
            .formatted(server.getPort());
    try (var gateway = new TestGateway(TestConfigs.createConfig(directory, 1, sources), 1)) {
      assertThat(getError(gateway.openSnapshot(), "SELECT 1").message())
          .contains("sslrootcert=system requires sslmode=verify-full");
    }
  }

  @Test
  void connectsWhileAnApplicationHoldsAnAdvisoryLock() throws IOException {
    try (PostgresConnection application = server.openConnection("postgres")) {
      application.execute("SELECT pg_advisory_lock(0, 0)");
      try (var gateway =
          new TestGateway(TestGateway.createConfig(directory, server.getPort(), 10), 1)) {
        assertThat(queryValue(gateway.openSnapshot(), "TABLE public.t")).isEqualTo("1");
      }
    }
  }

  @Test
  void runsTheStatementOfAUserWhoseNameTheEncodingLacks() throws IOException {
    server.executeScript("postgres", "CREATE DATABASE latin1 ENCODING LATIN1 TEMPLATE template0");
    String sources =
        "sources: [{name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/latin1'}]\n"
            .formatted(server.getPort());
    var statement =
        new SourceStatement(
            "SELECT 1",
            List.of(),
            List.of(),
            -1,
            SessionSettings.createDefault("UTC"),
            "łukasz",
            "query",
            0,
            0,
            600_000);
    try (var gateway = new TestGateway(TestConfigs.createConfig(directory, 1, sources), 1)) {
      assertThat(executeStatement(gateway.openSnapshot(), statement, new CancellationToken()))
          .containsExactly(List.of("1"));
    }
  }

  @Test
  void endsABackendThatMissedTheCloseBeforeReplacingIt() throws IOException {
    try (var proxy = new TestProxy(server.getPort(), Duration.ZERO);
        var gateway = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 2), 1)) {
      var cancellation = new CancellationToken();
      var result =
          startTask(() ->
              executeStatement(
                  gateway.openSnapshot(),
                  createStatement("SELECT pg_sleep(600)", List.of()),
                  cancellation));
      waitUntil(() -> server.queryLong(SLEEP_COUNT_SQL) == 1);
      proxy.holdDisconnections();
      cancellation.cancel(QueryError.of("57014", "cancelled"));
      assertThatThrownBy(result::join).hasMessageEndingWith("cancelled");
      assertThat(queryValue(gateway.openSnapshot(), SESSION_COUNT_SQL)).isEqualTo("2");
    }
  }

  /** PostgreSQL never finds an imported snapshot too old. A threshold of 0 expires any at once. */
  @Test
  void failsInsteadOfMissingRowsThatWerePrunedEarly(@TempDir Path serverDirectory)
      throws IOException {
    assumeTrue(
        server.queryLong("SHOW server_version_num") < 170_000,
        "PostgreSQL 17 removed old_snapshot_threshold");
    try (var limited =
            new TestPostgres(
                serverDirectory,
                PostgresInstallation.findBinaryDirectory(),
                Map.of("old_snapshot_threshold", "0"));
        var gateway =
            new TestGateway(TestGateway.createConfig(directory, limited.getPort(), 10), 1);
        SnapshotLease lease = gateway.openSnapshot()) {
      String sql = "SELECT count(*) FROM public.t";
      limited.executeScript("postgres", "CREATE TABLE t AS SELECT generate_series(1, 10) AS a");
      assertThat(queryValue(lease, sql)).isEqualTo("10");
      limited.executeScript("postgres", "DELETE FROM t WHERE a <= 4");
      limited.executeScript("postgres", "SELECT txid_current(), pg_sleep(6)");
      limited.executeScript("postgres", "VACUUM t");
      assertThat(getError(lease, sql).sqlState()).isEqualTo("72000");
    }
  }

  private static void sendSignal(String signal, long processId) {
    assertThat(
            TestCluster.runProcess(
                new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signal, processId)), ""))
        .isEmpty();
  }
}
