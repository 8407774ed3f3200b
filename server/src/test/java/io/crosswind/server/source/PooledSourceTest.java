package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.catalog.TestNode;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPgBouncer;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source behind a real PgBouncer, whose pool an application shares. */
class PooledSourceTest {
  private static final String IGNORED_PARAMETERS =
      "exit_on_error,default_transaction_isolation,default_transaction_read_only,client_min_messages,"
          + "max_parallel_workers_per_gather,jit,plan_cache_mode,client_connection_check_interval,"
          + "idle_in_transaction_session_timeout,tcp_user_timeout,tcp_keepalives_idle,"
          + "tcp_keepalives_interval,lock_timeout,statement_timeout,idle_session_timeout";
  private static final String SETTINGS_SQL =
      "SELECT concat_ws(' ', current_setting('search_path'), current_setting('transaction_read_only'), current_setting('jit'))";

  /** Each transfer keeps the sum, which two statements at the pooled source must then agree on. */
  private static final String BALANCE_SQL =
      """
      SELECT (SELECT sum(amount) FROM pooled.debits)
        + (SELECT sum(amount) FROM pooled.credits JOIN direct.debits d (id, other) USING (id))
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pool_mode = session",
        "pool_mode = transaction",
        "pool_mode = transaction\nserver_round_robin = 1\nignore_startup_parameters = "
            + IGNORED_PARAMETERS
      })
  void keepsEveryPromiseAndLeavesNothingInThePool(String settings) throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
        var pooler = new TestPgBouncer(directory, server, settings);
        PostgresConnection application = pooler.openConnection("postgres")) {
      server.executeScript(
          "postgres",
          """
          CREATE TABLE debits AS SELECT 1 AS id, 0 AS amount; CREATE TABLE credits AS TABLE debits;
          CREATE VIEW blocked AS SELECT id FROM credits WHERE (SELECT pg_sleep(600)) IS NULL;
          CREATE VIEW tenant AS SELECT coalesce(current_setting('app.tenant', true), '') AS name
          """);
      String originalSettings = application.execute(SETTINGS_SQL).getFirstRow().getString(0);
      application.execute("SET app.tenant = 'left behind'");
      String sources =
          """
          sources:
            - {name: pooled, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres', max_connections: 16}
            - {name: direct, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres'}
          """
              .formatted(pooler.getPort(), server.getPort());
      assertThat(SourceAccessTest.checkSources(directory, sources))
          .contains("errors: 0", "warning: source \"pooled\": the URL reaches a pooler")
          .doesNotContain("warning: source \"direct\": the URL");

      try (var node = new TestNode(directory.resolve("node"), sources)) {
        node.awaitTable("pooled.debits");
        node.awaitTable("direct.debits");
        assertThat(node.query("SELECT '(' || name || ')' FROM pooled.tenant")).isEqualTo("()");
        for (int count = 0; count < 3; count++) {
          assertThat(node.query("SELECT 1 / amount FROM pooled.debits")).startsWith("22012");
          assertThat(application.execute(SETTINGS_SQL).getFirstRow().getString(0))
              .isEqualTo(originalSettings);
        }
        checkSnapshots(server, node);
        checkLockRelease(server, node);
        TestPostgres.waitUntil(() ->
            server.queryLong(
                    "SELECT count(backend_xmin) FROM pg_stat_activity WHERE usename = 'reader'")
                == 0);
      }

      TestPostgres.waitUntil(() ->
          server.queryLong(
                  "SELECT count(*) FROM pg_stat_activity WHERE application_name ~ '^crosswind'")
              == 0);
      assertThat(application.execute(SETTINGS_SQL).getFirstRow().getString(0))
          .isEqualTo(originalSettings);
    }
  }

  @Test
  void discardsBackendsThatPredateTheRolesSettings() throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
        var pooler = new TestPgBouncer(directory, server, "pool_mode = transaction")) {
      server.executeScript("postgres", "ALTER ROLE reader SET app.tenant = 'old'");
      try (PostgresConnection first = pooler.openConnection("postgres");
          PostgresConnection second = pooler.openConnection("postgres")) {
        List.of("BEGIN", "COMMIT")
            .forEach(sql -> List.of(first, second).forEach(connection -> connection.execute(sql)));
      }
      server.executeScript("postgres", "ALTER ROLE reader SET app.tenant = 'new'");
      try (var gateway =
              new TestGateway(TestGateway.createConfig(directory, pooler.getPort(), 2), 1);
          SnapshotLease lease = gateway.gateway.openSnapshot("s", true)) {
        assertThat(TestGateway.queryValue(lease, "SELECT current_setting('app.tenant')"))
            .isEqualTo("new");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"session", "transaction"})
  void pauseCompletesAfterTheRunningStatement(String poolMode) throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
        var pooler = new TestPgBouncer(directory, server, "pool_mode = " + poolMode);
        PostgresConnection console = pooler.openConnection("pgbouncer");
        var gateway =
            new TestGateway(TestGateway.createConfig(directory, pooler.getPort(), 10), 1)) {
      try (SnapshotLease lease = gateway.openSnapshot()) {
        var value =
            TestGateway.startTask(
                () -> TestGateway.queryValue(lease, "SELECT 1 FROM pg_sleep(12)"));
        TestPostgres.waitUntil(() ->
            server.queryLong("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
                == 1);

        assertThat(
                CompletableFuture.runAsync(
                    () -> console.executeScript("PAUSE"), Thread::startVirtualThread))
            .succeedsWithin(Duration.ofSeconds(45));

        assertThat(value).isCompletedWithValue("1");
      }
      console.executeScript("RESUME");
      TestPostgres.waitUntil(gateway::isReachable);
      assertThat(TestGateway.queryValue(gateway.openSnapshot(), "SELECT 2")).isEqualTo("2");
    }
  }

  /** The gateway's logins are queued as during a pause, but only until it releases a backend. */
  @Test
  void snapshotSurvivesAPoolBelowMaxConnections() throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
        var pooler = new TestPgBouncer(directory, server, "default_pool_size = 4");
        var gateway =
            new TestGateway(TestGateway.createConfig(directory, pooler.getPort(), 10), 1);
        SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(TestGateway.queryValue(lease, "SELECT 1")).isEqualTo("1");
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(12));
      assertThat(TestGateway.queryValue(lease, "SELECT 2")).isEqualTo("2");
    }
  }

  /** The application's queued clients would take each backend that the gateway released. */
  @Test
  void snapshotSurvivesAPoolThatAnApplicationFills() throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
        var pooler = new TestPgBouncer(directory, server, "default_pool_size = 10");
        var gateway = new TestGateway(TestGateway.createConfig(directory, pooler.getPort(), 8), 1);
        SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(TestGateway.queryValue(lease, "SELECT 1")).isEqualTo("1");
      for (int count = 0; count < 12; count++) {
        PostgresConnection application = pooler.openConnection("postgres");
        application.setReadTimeout(Duration.ZERO);
        var _ =
            TestGateway.startTask(() -> {
              try (application) {
                return application.execute("SELECT pg_sleep(60)");
              }
            });
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(18));
      assertThat(TestGateway.queryValue(lease, "SELECT 2")).isEqualTo("2");
    }
  }

  private static void checkSnapshots(TestPostgres server, TestNode node) {
    var isWriting = new AtomicBoolean(true);
    CompletableFuture<?> writer =
        CompletableFuture.runAsync(
            () -> {
              try (PostgresConnection connection = server.openConnection("postgres")) {
                while (isWriting.get()) {
                  connection.executeScript(
                      "UPDATE debits SET amount = amount - 1; UPDATE credits SET amount = amount + 1; SELECT pg_sleep(0.001)");
                }
              }
            },
            Thread::startVirtualThread);
    List<String> answers = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      answers.add(node.query(BALANCE_SQL));
    }
    isWriting.set(false);
    writer.join();
    assertThat(answers).containsOnly("0");
    assertThat(Long.parseLong(node.query("SELECT amount FROM pooled.credits")))
        .isPositive()
        .isEqualTo(server.queryLong("SELECT amount FROM credits"));
  }

  /** The statement gives way to a lock at the source, and is retried. */
  private static void checkLockRelease(TestPostgres server, TestNode node) {
    String sleepersSql =
        "SELECT count(*) FROM pg_stat_activity WHERE usename = 'reader' AND wait_event = 'PgSleep'";
    CompletableFuture<String> answer =
        CompletableFuture.supplyAsync(
            () -> node.query("TABLE pooled.blocked"), Thread::startVirtualThread);
    TestPostgres.waitUntil(() -> server.queryLong(sleepersSql) == 1);

    server.executeScript(
        "postgres",
        "SET lock_timeout = '1min'; CREATE OR REPLACE VIEW blocked AS SELECT id FROM credits");

    assertThat(answer.join()).isEqualTo("1");
    assertThat(server.queryLong(sleepersSql)).isZero();
  }
}
