package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static io.crosswind.server.source.TestGateway.createStatement;
import static io.crosswind.server.source.TestGateway.executeStatement;
import static io.crosswind.server.source.TestGateway.getError;
import static io.crosswind.server.source.TestGateway.queryValue;
import static io.crosswind.server.source.TestGateway.startTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryError.Kind;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SourceGatewayTest {
  private static final String SESSION_COUNT_SQL =
      "SELECT count(*) FROM pg_stat_activity WHERE usename = 'reader'";
  private static final String COUNT_SQL = "SELECT count(*) FROM public.t";
  private static TestPostgres server;

  @TempDir Path directory;
  private TestGateway gateway;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) {
    server = new TestPostgres(serverDirectory);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createTables() throws IOException {
    executeScript(
        """
        DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        CREATE TABLE t AS SELECT n AS a, -n AS b FROM generate_series(1, 100) AS n;
        CREATE TABLE p (a int) PARTITION BY RANGE (a);
        CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10); INSERT INTO p VALUES (1);
        CREATE TABLE p2 AS SELECT 11 AS a; CREATE VIEW v AS SELECT * FROM p;
        CREATE MATERIALIZED VIEW m AS SELECT * FROM t\
        """);
    gateway = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 10), 1);
  }

  @AfterEach
  void closeGateway() {
    gateway.close();
    waitUntil(() -> server.queryLong(SESSION_COUNT_SQL) == 0);
  }

  @Test
  void leaseKeepsItsSnapshotAndLaterLeaseSeesLaterWrites() {
    TableVersion table = gateway.readVersion("t");
    try (SnapshotLease first = gateway.openSnapshot()) {
      assertThat(queryValue(first, COUNT_SQL, table)).isEqualTo("100");
      executeScript("DELETE FROM t WHERE a > 40");
      executeScript("VACUUM ANALYZE t");
      for (boolean isSingleStatement : List.of(false, true)) {
        try (SnapshotLease second = gateway.gateway.openSnapshot("s", isSingleStatement)) {
          assertThat(queryValue(second, COUNT_SQL, table)).isEqualTo("40");
          assertThat(Instant.parse(second.findReport().orElseThrow().takenAt()))
              .isAfter(Instant.parse(first.findReport().orElseThrow().takenAt()));
        }
      }
      assertThat(queryValue(first, COUNT_SQL, table)).isEqualTo("100");
      assertThat(queryValue(first, "SELECT pg_current_snapshot()"))
          .isEqualTo(first.findReport().orElseThrow().snapshot());
    }
    waitUntil(() -> server.queryLong(SESSION_COUNT_SQL + " AND xact_start IS NOT NULL") == 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t | TRANSIENT      | TRUNCATE t
          t | TRANSIENT      | VACUUM FULL t
          t | TRANSIENT      | DROP MATERIALIZED VIEW m; ALTER TABLE t ALTER a TYPE int USING a + 1
          t | SCHEMA_CHANGED | DROP TABLE t CASCADE; CREATE TABLE t (a int, b int)
          p | TRANSIENT      | ALTER TABLE p ATTACH PARTITION p2 FOR VALUES FROM (10) TO (20)
          p | SCHEMA_CHANGED | ALTER TABLE p DETACH PARTITION p1
          v | TRANSIENT      | TRUNCATE p1
          v | SCHEMA_CHANGED | CREATE OR REPLACE VIEW v AS SELECT * FROM p2
          m | TRANSIENT      | REFRESH MATERIALIZED VIEW m
          t | SCHEMA_CHANGED | ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b
          t | SCHEMA_CHANGED | ALTER TABLE t ADD c int
          t | SCHEMA_CHANGED | ALTER TABLE t DROP a CASCADE
          t | SCHEMA_CHANGED | DROP TABLE t CASCADE
          """)
  void failsInsteadOfReadingAChangedTable(String tableName, Kind expectedKind, String change) {
    TableVersion table = gateway.readVersion(tableName);
    String sql = "SELECT sum(a) FROM public." + tableName;
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(queryValue(lease, sql, table)).isNotNull();
      executeScript(change);
      List<Batch> batches = new ArrayList<>();
      QueryError error =
          catchThrowableOfType(
                  QueryException.class,
                  () ->
                      lease.execute(
                          createStatement(sql, List.of(table)),
                          () -> {},
                          batches::add,
                          new CancellationToken()))
              .getError();
      assertThat(error.kind()).isEqualTo(expectedKind);
      assertThat(error.message()).startsWith("source \"s\": ");
      assertThat(batches).isEmpty();
    }
  }

  @Test
  void rejectsAPlanForAnOlderDefinition() {
    TableVersion table = gateway.readVersion("p2");
    executeScript("ALTER TABLE p2 ALTER a TYPE numeric");
    try (SnapshotLease lease = gateway.gateway.openSnapshot("s", true)) {
      assertThat(getError(lease, "SELECT a FROM public.p2", table).kind())
          .isEqualTo(Kind.SCHEMA_CHANGED);
    }
  }

  @Test
  void appliesInputsSettingsAndTimeoutToOneStatementOnly() {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      var input =
          new SourceStatement.Input(
              BatchBuilder.createBatches(2, List.of(List.of("2026-07-01 12:00Z", "a,b"))), 2);
      SessionSettings settings = SessionSettings.createDefault("Europe/Berlin");
      var statement =
          new SourceStatement(
              "SELECT * FROM unnest($1::timestamptz[], $2::text[])",
              List.of(),
              List.of(input),
              -1,
              settings,
              "user",
              "query",
              0,
              0,
              600_000);
      assertThat(executeStatement(lease, statement, new CancellationToken()))
          .containsExactly(List.of("2026-07-01 14:00:00+02", "a,b"));
      var slow =
          new SourceStatement(
              "SELECT pg_sleep(600)",
              List.of(),
              List.of(),
              -1,
              settings,
              "user",
              "query",
              0,
              0,
              50);
      assertThatThrownBy(() -> executeStatement(lease, slow, new CancellationToken()))
          .hasMessageContaining("statement timeout");
      assertThat(getError(lease, "SELECT 1 / 0"))
          .isEqualTo(QueryError.of("22012", "division by zero"));
      assertThat(queryValue(lease, "SHOW TimeZone")).isEqualTo("UTC");
    }
  }

  @Test
  void exportsAndImportsWithoutWaitingForAnyResponse() throws IOException {
    gateway.close();
    try (var proxy = new TestProxy(server.getPort(), Duration.ZERO);
        PostgresConnection blocker = server.openConnection("postgres")) {
      gateway = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 10), 2);
      TableVersion table = gateway.readVersion("t");
      waitUntil(() ->
          server.queryLong(
                  SESSION_COUNT_SQL + " AND application_name LIKE '% 2 worker' AND query <> ''")
              >= 4);
      blocker.execute("SELECT pg_advisory_lock(7)");
      proxy.holdResponses();
      try (SnapshotLease lease = gateway.openSnapshot()) {
        var results =
            Stream.generate(() ->
                    startTask(() ->
                        queryValue(lease, COUNT_SQL + ", pg_advisory_xact_lock_shared(7)", table)))
                .limit(2)
                .toList();
        waitUntil(() ->
            server.queryLong(
                    "SELECT count(*) FROM pg_locks WHERE objid = 7 AND objsubid = 1 AND NOT granted")
                == 2);
        blocker.execute("SELECT pg_advisory_unlock(7)");
        proxy.releaseResponses();
        assertThat(results).extracting(CompletableFuture::join).containsOnly("100");
      }
    }
  }

  @Test
  void recoversFromAMispredictedIdentifierAndFromDeadWorkers() {
    TableVersion table = gateway.readVersion("t");
    for (int run = 0; run < 3; run++) {
      // So many invalidations make idle backends catch up, which consumes a transaction number.
      executeScript(
          "DO $$ BEGIN FOR i IN 1..200 LOOP CREATE TABLE x (a text); DROP TABLE x; END LOOP; END $$");
      try (SnapshotLease lease = gateway.openSnapshot()) {
        assertThat(queryValue(lease, COUNT_SQL, table)).isEqualTo("100");
        executeScript(
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name LIKE '%worker'");
        assertThat(queryValue(lease, COUNT_SQL, table)).isEqualTo("100");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void runsABurstOfOverlappingLeasesWithinTheConnectionLimit(int maxConnections)
      throws IOException {
    gateway.close();
    gateway =
        new TestGateway(TestGateway.createConfig(directory, server.getPort(), maxConnections), 2);
    TableVersion table = gateway.readVersion("t");
    int queryCount = 300;
    var firstStatements = new CountDownLatch(queryCount);
    var results =
        Stream.generate(() ->
                startTask(() -> {
                  try (SnapshotLease lease = gateway.openSnapshot()) {
                    String firstCount = queryValue(lease, COUNT_SQL, table);
                    firstStatements.countDown();
                    Uninterruptibles.awaitUninterruptibly(firstStatements);
                    return firstCount.equals(queryValue(lease, COUNT_SQL, table));
                  }
                }))
            .limit(queryCount)
            .toList();
    while (!results.stream().allMatch(CompletableFuture::isDone)) {
      executeScript("INSERT INTO t VALUES (0, 0)");
      assertThat(server.queryLong(SESSION_COUNT_SQL + " AND application_name LIKE '% 2 %'"))
          .isLessThanOrEqualTo(maxConnections);
      results.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
    }
    assertThat(results).extracting(CompletableFuture::join).containsOnly(true);
  }

  @Test
  void statementsThatShareConnectionsGetTheirOwnResults() throws IOException {
    gateway.close();
    try (var proxy = new TestProxy(server.getPort(), Duration.ofMillis(15))) {
      gateway = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 4), 2);
      TableVersion table = gateway.readVersion("t");
      var cancellation = new CancellationToken();
      try (SnapshotLease lease = gateway.openSnapshot()) {
        var underestimated =
            startTask(() ->
                executeStatement(
                    lease, createStatement("SELECT pg_sleep(600)", List.of()), cancellation));
        waitUntil(() -> server.queryLong(SESSION_COUNT_SQL + " AND wait_event = 'PgSleep'") == 1);
        List<CompletableFuture<?>> checks = new ArrayList<>();
        for (int index = 1; index <= 100; index++) {
          String value = Integer.toString(index);
          Runnable check =
              index % 25 == 0
                  ? () -> assertThat(getError(lease, "SELECT 1 / 0").sqlState()).isEqualTo("22012")
                  : () ->
                      assertThat(
                              queryValue(lease, "SELECT a FROM public.t WHERE a = " + value, table))
                          .isEqualTo(value);
          checks.add(CompletableFuture.runAsync(check, Thread::startVirtualThread));
        }
        checks.forEach(CompletableFuture::join);
        cancellation.cancel(QueryError.of("57014", "cancelled"));
        assertThatThrownBy(underestimated::join).hasMessageEndingWith("cancelled");
      }
    }
  }

  @Test
  void answersOnASecondConnectionWhenTheFirstIsStalled() throws IOException {
    gateway.close();
    try (var proxy = new TestProxy(server.getPort(), Duration.ofMillis(50))) {
      gateway = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 12), 2);
      TableVersion table = gateway.readVersion("t");
      waitUntil(() -> server.queryLong(SESSION_COUNT_SQL + " AND query = 'COMMIT'") >= 8);
      proxy.holdConnection("stalled7");

      try (SnapshotLease lease = gateway.openSnapshot()) {
        String sql = "SELECT 'stalled' || a FROM public.t WHERE a = 7";
        assertThat(
                executeStatement(
                    lease, createStatement(sql, List.of(table)), new CancellationToken()))
            .containsExactly(List.of("stalled7"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"100 * nullif(a, 7); integer", "chr(107) || nullif(a, 7); text"})
  void splitsRowsOverConnectionsWithoutRepeatingOne(String key, String type) throws IOException {
    gateway.close();
    try (var proxy = new TestProxy(server.getPort(), Duration.ofMillis(25))) {
      gateway = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 12), 2);
      var statement =
          new SourceStatement(
                  "SELECT " + key + ", a, a, pg_backend_pid() FROM public.t",
                  List.of(gateway.readVersion("t")),
                  List.of(),
                  Operation.SourceSql.SPLITTABLE_ROWS,
                  SessionSettings.createDefault("UTC"),
                  "user",
                  "query",
                  0,
                  1e6,
                  600_000)
              .withColumnTypes(
                  Stream.of(type, "integer", "integer", "integer").map(ValueType::of).toList());
      waitUntil(() -> server.queryLong(SESSION_COUNT_SQL + " AND query = 'COMMIT'") >= 8);

      try (SnapshotLease lease = gateway.gateway.openSnapshot("s", true)) {
        List<List<String>> rows = executeStatement(lease, statement, new CancellationToken());

        assertThat(rows).extracting(row -> row.get(1)).hasSize(100).doesNotHaveDuplicates();
        assertThat(rows.stream().map(List::getLast).distinct()).hasSizeGreaterThan(1);
      }
    }
  }

  @Test
  void splitsKeysOverConnectionsWithoutRepeatingARow() throws IOException {
    gateway.close();
    try (var proxy = new TestProxy(server.getPort(), Duration.ofMillis(25))) {
      gateway = new TestGateway(TestGateway.createConfig(directory, proxy.getPort(), 12), 2);
      List<TableVersion> tables = List.of(gateway.readVersion("t"));
      List<List<String>> keys =
          IntStream.range(0, 20_000)
              .mapToObj(index ->
                  Collections.singletonList(index == 0 ? null : Integer.toString(index % 150)))
              .toList();
      List<SourceStatement.Input> inputs =
          List.of(new SourceStatement.Input(BatchBuilder.createBatches(1, keys), 1));
      Function<String, List<List<String>>> query =
          targets -> {
            try (SnapshotLease lease = gateway.gateway.openSnapshot("s", true)) {
              String sql = "SELECT " + targets + " FROM public.t WHERE a = ANY ($1::int[])";
              return executeStatement(
                  lease,
                  new SourceStatement(
                      sql,
                      tables,
                      inputs,
                      0,
                      SessionSettings.createDefault("UTC"),
                      "user",
                      "query",
                      0,
                      0,
                      600_000),
                  new CancellationToken());
            }
          };
      List<List<String>> rows = query.apply("a, cardinality($1::int[])");
      assertThat(rows).extracting(List::getFirst).hasSize(100).doesNotHaveDuplicates();
      assertThat(rows).extracting(List::getLast).doesNotContain("20000");
      assertThatThrownBy(() -> query.apply("1 / (a - 7)")).hasMessage("division by zero");
    }
  }

  @Test
  void cancellationAtAnyMomentLeavesNothingRunningAndKeepsTheSnapshot() {
    var random = new Random(1);
    QueryError reason = QueryError.of("57014", "cancelled");
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(queryValue(lease, COUNT_SQL)).isEqualTo("100");
      for (int run = 0; run < 20; run++) {
        var cancellation = new CancellationToken();
        var result =
            startTask(() ->
                executeStatement(
                    lease, createStatement("SELECT pg_sleep(600)", List.of()), cancellation));
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(random.nextInt(2_000_000)));
        cancellation.cancel(reason);
        assertThatThrownBy(result::join).hasMessageEndingWith("cancelled");
      }
      waitUntil(() -> server.queryLong(SESSION_COUNT_SQL + " AND wait_event = 'PgSleep'") == 0);
      assertThat(queryValue(lease, COUNT_SQL)).isEqualTo("100");
    }
  }

  /** A cancellation has the SQLSTATE of a timeout. The statement's timeout is 600 s. */
  @ParameterizedTest
  @CsvSource({"0, PERMANENT", "700, TRANSIENT"})
  void cancellationIsTransientOnlyIfTheServersClockSteppedPastTheTimeout(
      int stepSeconds, Kind expectedKind) {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      var error = startTask(() -> getError(lease, "SELECT pg_sleep(600)"));
      waitUntil(() -> server.queryLong(SESSION_COUNT_SQL + " AND wait_event = 'PgSleep'") == 1);
      executeScript(
          """
          ALTER FUNCTION clock_timestamp RENAME TO real_clock_timestamp;
          CREATE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz
          RETURN real_clock_timestamp() + interval '%d s'\
          """
              .formatted(stepSeconds));
      try {
        executeScript(
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
        assertThat(error.join().sqlState()).isEqualTo("57014");
        assertThat(error.join().kind()).isEqualTo(expectedKind);
      } finally {
        executeScript(
            "DROP FUNCTION clock_timestamp; ALTER FUNCTION real_clock_timestamp RENAME TO clock_timestamp");
      }
    }
  }

  @Test
  void abortsAStatementWhoseLockBlocksAnotherSession() {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      var error = startTask(() -> getError(lease, COUNT_SQL + ", pg_sleep(600)"));
      waitUntil(() -> server.queryLong(SESSION_COUNT_SQL + " AND wait_event = 'PgSleep'") == 1);
      executeScript("ALTER TABLE t ADD c int");
      assertThat(error.join().kind()).isEqualTo(Kind.TRANSIENT);
      assertThat(error.join().message()).contains("blocked another session");
    }
  }

  @Test
  void losesSnapshotsInARestartAndReconnects() {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(queryValue(lease, COUNT_SQL)).isEqualTo("100");
      server.crashServer();
      waitUntil(() -> !gateway.isReachable());
      waitUntil(gateway::isReachable);
      try (SnapshotLease newLease = gateway.openSnapshot()) {
        assertThat(queryValue(newLease, COUNT_SQL)).isEqualTo("100");
        assertThat(getError(lease, COUNT_SQL).kind()).isEqualTo(Kind.TRANSIENT);
      }
    }
  }

  @Test
  void newerGatewayFencesTheOlderOne() throws IOException {
    ClusterConfig config = TestGateway.createConfig(directory, server.getPort(), 10);
    try (var older = new TestGateway(config, 5);
        SnapshotLease lease = older.openSnapshot()) {
      assertThat(queryValue(lease, COUNT_SQL)).isEqualTo("100");
      try (var newer = new TestGateway(config, 6);
          SnapshotLease newLease = newer.openSnapshot()) {
        assertThat(queryValue(newLease, COUNT_SQL)).isEqualTo("100");
        waitUntil(() -> !older.isReachable());
        waitUntil(() -> getError(older.openSnapshot(), COUNT_SQL).message().contains("epoch 6"));
        waitUntil(
            () -> server.queryLong(SESSION_COUNT_SQL + " AND application_name LIKE '% 5 %'") == 0);
        assertThat(queryValue(newLease, COUNT_SQL)).isEqualTo("100");
      }
    }
    // This gateway belongs to another cluster, so neither has disturbed it.
    assertThat(queryValue(gateway.openSnapshot(), COUNT_SQL)).isEqualTo("100");
  }

  @Test
  void errorOfAFencedGatewayNeverBecomesPermanent() throws Exception {
    ClusterConfig config = TestGateway.createConfig(directory, server.getPort(), 10);
    try (var newer = new TestGateway(config, 6);
        SnapshotLease lease = newer.openSnapshot()) {
      assertThat(queryValue(lease, COUNT_SQL)).isEqualTo("100");
      try (var older = new TestGateway(config, 5)) {
        var stopwatch = Stopwatch.createStarted();
        // After 10 s, an outage counts as lasting.
        while (stopwatch.elapsed().toSeconds() < 13) {
          assertThat(getError(older.openSnapshot(), COUNT_SQL).kind()).isEqualTo(Kind.TRANSIENT);
          Thread.sleep(200);
        }
      }
    }
  }

  @Test
  void rejectedLoginIsPermanentUntilItIsCorrected() throws IOException {
    gateway.close();
    executeScript("ALTER ROLE reader NOLOGIN");
    try {
      gateway = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 10), 2);
      waitUntil(() -> getError(gateway.openSnapshot(), COUNT_SQL).kind() == Kind.PERMANENT);
      assertThat(getError(gateway.openSnapshot(), COUNT_SQL).message())
          .isEqualTo("source \"s\": role \"reader\" is not permitted to log in");
    } finally {
      executeScript("ALTER ROLE reader LOGIN");
    }
    assertThat(queryValue(gateway.openSnapshot(), COUNT_SQL)).isEqualTo("100");
  }

  @Test
  void probeCountsOnlyOtherClients() {
    try (SnapshotLease lease = gateway.openSnapshot();
        PostgresConnection other = server.openConnection("postgres")) {
      assertThat(queryValue(lease, COUNT_SQL)).isEqualTo("100");
      other.executeScript("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      ProbeSample sample = gateway.gateway.probeServer("s", 1000, 0);
      assertThat(sample.busyBackendCount()).isEqualTo(1);
      assertThat(sample.cpuSeconds()).isPositive().isLessThanOrEqualTo(sample.elapsedSeconds());
      assertThat(gateway.gateway.probeServer("s", 0, 11_000).elapsedSeconds()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE stock; INSERT INTO stock VALUES (1)",
        "ALTER TABLE p DETACH PARTITION p1",
        "ALTER TABLE p ATTACH PARTITION p2 FOR VALUES FROM (10) TO (20)",
        "DROP TABLE stock; CREATE TABLE stock AS SELECT 1 AS a",
        "ALTER TABLE stock RENAME TO old; ALTER TABLE p2 RENAME TO stock"
      })
  void failsInsteadOfReadingAChangedTableThroughAFunction(String change) {
    executeScript(
        """
        CREATE TABLE stock AS SELECT generate_series(1, 99) AS a;
        CREATE FUNCTION count_stock() RETURNS bigint LANGUAGE plpgsql STABLE AS
          'BEGIN RETURN (SELECT count(*) FROM public.stock) + (SELECT count(*) FROM public.p); END';
        CREATE VIEW indirect AS SELECT * FROM generate_series(1, count_stock());
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON t USING (a <= public.count_stock())\
        """);
    List<TableVersion> tables = List.of(gateway.readVersion("indirect"), gateway.readVersion("t"));
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(queryValue(lease, "SELECT 1")).isEqualTo("1");
      executeScript("CREATE INDEX ON stock (a); ANALYZE stock; TRUNCATE p2");
      for (TableVersion table : tables) {
        assertThat(queryValue(lease, "SELECT count(*) FROM public." + table.name().name(), table))
            .isEqualTo("100");
      }
      executeScript(change);
      for (TableVersion table : tables) {
        assertThat(
                getError(lease, "SELECT count(*) FROM public." + table.name().name(), table).kind())
            .isEqualTo(Kind.TRANSIENT);
      }
    }
  }

  @Test
  void readsForeignTablesInOneRemoteSnapshot() {
    executeScript(
        """
        CREATE EXTENSION postgres_fdw;
        CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'postgres');
        CREATE USER MAPPING FOR reader SERVER remote OPTIONS (password_required 'false');
        CREATE FOREIGN TABLE f (a int) SERVER remote OPTIONS (table_name 't');
        CREATE FUNCTION read_f() RETURNS TABLE (n int) LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY TABLE public.f; END';
        CREATE VIEW hidden AS SELECT * FROM read_f()\
        """
            .formatted(server.getPort()));
    TableVersion table = gateway.readVersion("hidden");
    String sql = "SELECT count(*) FROM public.hidden";
    try (SnapshotLease lease = gateway.openSnapshot()) {
      // The session learns from this statement that the view reads a foreign table.
      assertThat(queryValue(lease, sql, table)).isEqualTo("100");
      executeScript("DELETE FROM t WHERE a > 90");
      assertThat(getError(lease, sql, table).kind()).isEqualTo(Kind.TRANSIENT);
    }
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(queryValue(lease, sql, table)).isEqualTo("90");
      executeScript("DELETE FROM t WHERE a > 80");
      assertThat(
              Stream.generate(() -> startTask(() -> queryValue(lease, sql, table)))
                  .limit(5)
                  .toList())
          .extracting(CompletableFuture::join)
          .containsOnly("90");
      executeScript("ALTER FOREIGN TABLE f OPTIONS (ADD fetch_size '9')");
      assertThat(getError(lease, sql, table).kind()).isEqualTo(Kind.TRANSIENT);
    }
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(queryValue(lease, sql, table)).isEqualTo("80");
    }
    waitUntil(() -> server.queryLong(SESSION_COUNT_SQL + " AND xact_start IS NOT NULL") == 0);
  }

  @Test
  void showsTheQueryAndItsUserInTheSourceSession() {
    var statement =
        new SourceStatement(
            "SELECT application_name, query FROM pg_stat_activity WHERE pid = pg_backend_pid()",
            List.of(),
            List.of(),
            -1,
            SessionSettings.createDefault("UTC"),
            "a*/ b/*",
            "01J",
            0,
            0,
            600_000);
    try (SnapshotLease lease = gateway.openSnapshot()) {
      List<String> row = executeStatement(lease, statement, new CancellationToken()).getFirst();
      assertThat(row.getFirst()).matches("crosswind \\w{8} 1 01J .*").endsWith(statement.user());
      assertThat(row.getLast()).isEqualTo("/* query_id=01J user=a*%2F+b%2F* */ " + statement.sql());
    }
  }

  private static void executeScript(String script) {
    server.executeScript("postgres", script);
  }
}
