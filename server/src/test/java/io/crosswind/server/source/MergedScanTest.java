package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.KeyedScan;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergedScanTest {
  private static final int STATEMENT_COUNT = 30;
  private static final int ROWS_PER_KEY = 50;

  /** What a {@code max_connections} of 8 leaves to statements. */
  private static final int WORKER_COUNT = 5;

  private static final SimpleMeterRegistry REGISTRY = new SimpleMeterRegistry();

  private static TestPostgres server;
  private static TestGateway gateway;
  private static TableVersion table;
  private static int shapeCount;

  private final List<CancellationToken> tokens = new ArrayList<>();

  @BeforeAll
  static void createTable(@TempDir Path directory, @TempDir Path serverDirectory)
      throws IOException {
    Metrics.addRegistry(REGISTRY);
    server = new TestPostgres(serverDirectory);
    server.executeScript(
        "postgres",
        """
        CREATE TABLE t (key int, padding char(500) DEFAULT '') WITH (fillfactor = 10);
        INSERT INTO t SELECT id % 100 FROM generate_series(1, 5000) id\
        """);
    gateway = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 8), 1);
    table = gateway.readVersion("t");
  }

  @AfterAll
  static void stopServer() {
    gateway.close();
    server.close();
    Metrics.removeRegistry(REGISTRY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuedStatementsShareOneScan(boolean isChunked) {
    double mergedCount = countMergedStatements();

    List<CompletableFuture<String>> results = startBurst(isChunked, _ -> "key");

    assertThat(results).extracting(CompletableFuture::join).isEqualTo(listExpectedSums());
    assertThat(countMergedStatements() - mergedCount).isGreaterThan(STATEMENT_COUNT / 2.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErrorReachesOnlyTheStatementThatCausesIt(boolean isChunked) {
    List<CompletableFuture<String>> results =
        startBurst(isChunked, key -> key == 20 ? "1 / (key - 20)" : "key");

    List<String> expected = listExpectedSums();
    expected.set(20, "division by zero");
    assertThat(results).extracting(CompletableFuture::join).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelledMemberLeavesTheServerAndTheOthersFinish(boolean isChunked) {
    List<CompletableFuture<String>> results =
        startBurst(isChunked, key -> key == 20 ? "length(pg_sleep(600 + key)::text)" : "key");
    waitUntil(() -> countSleepingSessions(false) > 0);
    tokens.get(20).cancel(QueryError.ofCancellation("cancelled"));

    List<String> expected = listExpectedSums();
    expected.set(20, "cancelled");
    assertThat(results).extracting(CompletableFuture::join).isEqualTo(expected);
    waitUntil(() -> countSleepingSessions(false) == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesABurstThatWaitsBehindALock(boolean isChunked) {
    shapeCount++;
    double mergedCount = countMergedStatements();
    List<CompletableFuture<String>> results = new ArrayList<>();
    try (PostgresConnection locker = server.openConnection("postgres")) {
      locker.executeScript("BEGIN; LOCK t");
      for (int key = 0; key < STATEMENT_COUNT; key++) {
        SourceStatement statement = createStatement(key, "key", isChunked);
        results.add(TestGateway.startTask(() -> sumRows(statement, new CancellationToken())));
        int startedCount = key + 1;
        // After a second, the scheduler grants a further slot, whose members leave the queue.
        waitUntil(() ->
            countStatements(isChunked) + (isChunked ? 0 : countRunningStatements()) == startedCount
                || server.queryLong(
                        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'MATERIALIZED'")
                    > 0);
      }
    }
    assertThat(results).extracting(CompletableFuture::join).isEqualTo(listExpectedSums());
    assertThat(countMergedStatements() - mergedCount).isGreaterThan(STATEMENT_COUNT / 2.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalStatementsRunOnceAndOutlastACancelledOne(boolean isChunked) {
    double mergedCount = countMergedStatements();
    String sql =
        "SELECT sum(key) FROM public.t, (SELECT pg_advisory_xact_lock_shared(7) OFFSET 0) l WHERE key = ANY ($1::int[])";

    List<CompletableFuture<String>> results;
    try (PostgresConnection gate = server.openConnection("postgres")) {
      gate.executeScript("SELECT pg_advisory_lock(7)");
      results =
          startStatements(
              isChunked,
              index -> createKeyStatement(sql, index % 2 + 1, isChunked).withRepeatable(true));
      tokens.getFirst().cancel(QueryError.ofCancellation("cancelled"));
    }

    for (int index = 1; index < STATEMENT_COUNT; index++) {
      assertThat(results.get(index).join())
          .isEqualTo(Integer.toString((index % 2 + 1) * ROWS_PER_KEY));
    }
    assertThat(results.getFirst().join()).isEqualTo("cancelled");
    assertThat(countMergedStatements() - mergedCount).isGreaterThan(STATEMENT_COUNT / 2.0);
  }

  @Test
  void equalVolatileStatementsRunSeparately() {
    String sql = "SELECT (random() * 1e15)::bigint FROM unnest($1::int[])";

    List<CompletableFuture<String>> results =
        startStatements(false, _ -> createKeyStatement(sql, 1, false));

    assertThat(results).extracting(CompletableFuture::join).doesNotHaveDuplicates();
  }

  /** Returns a statement without a keyed scan, whose only input is {@code key}. */
  private static SourceStatement createKeyStatement(String sql, int key, boolean isChunked) {
    var keys = BatchBuilder.createBatches(1, List.of(List.of(Integer.toString(key))));
    return new SourceStatement(
            isChunked
                ? "SELECT coalesce((%s AND %s), 0)"
                    .formatted(sql, Operation.Chunking.formatCondition("t", 1))
                : sql,
            List.of(table),
            List.of(new SourceStatement.Input(keys, 1)),
            -1,
            SessionSettings.createDefault("UTC"),
            "user",
            "query",
            0.05,
            0,
            600_000)
        .withPages(
            List.of(),
            isChunked ? new Operation.Chunking(table.name(), 5_000, 100, List.of()) : null);
  }

  private static int countRunningStatements() {
    return gateway.gateway.listOwnedServers().getFirst().runningCount();
  }

  private List<CompletableFuture<String>> startBurst(
      boolean isChunked, IntFunction<String> expression) {
    shapeCount++;
    return startStatements(
        isChunked, key -> createStatement(key, expression.apply(key), isChunked));
  }

  /** Other statements hold every connection until the burst is queued. */
  private List<CompletableFuture<String>> startStatements(
      boolean isChunked, IntFunction<SourceStatement> statements) {
    List<CompletableFuture<String>> results = new ArrayList<>();
    var blockerToken = new CancellationToken();
    try {
      for (int index = 0; index < WORKER_COUNT; index++) {
        Thread.startVirtualThread(() ->
            sumRows(
                TestGateway.createStatement("SELECT pg_sleep(600) AS blocker", List.of()),
                blockerToken));
      }
      waitUntil(() -> countSleepingSessions(true) == WORKER_COUNT);
      for (int key = 0; key < STATEMENT_COUNT; key++) {
        SourceStatement statement = statements.apply(key);
        var token = new CancellationToken();
        tokens.add(token);
        results.add(
            CompletableFuture.supplyAsync(
                () -> sumRows(statement, token), Thread::startVirtualThread));
      }
      waitUntil(() -> countStatements(isChunked) >= STATEMENT_COUNT);
    } finally {
      blockerToken.cancel(QueryError.ofCancellation("released"));
    }
    waitUntil(() -> countSleepingSessions(true) == 0);
    return results;
  }

  private static int countStatements(boolean isChunked) {
    ServerActivity activity = gateway.gateway.listOwnedServers().getFirst();
    return isChunked ? activity.disk().scans().running().size() : activity.queuedCount();
  }

  private static SourceStatement createStatement(int key, String expression, boolean isChunked) {
    String select =
        "SELECT coalesce(sum(%s), 0) FROM %%s WHERE key = %d".formatted(expression, key);
    String scanSql =
        "SELECT key /* shape %d */ FROM public.t WHERE key = ANY (%s::int[]) AND %s"
            .formatted(
                shapeCount,
                KeyedScan.formatPlaceholder(1),
                isChunked
                    ? Operation.Chunking.formatCondition(
                        "t", KeyedScan.formatPlaceholder(2), KeyedScan.formatPlaceholder(3))
                    : "true");
    return new SourceStatement(
            select.formatted("public.t")
                + (isChunked ? " AND " + Operation.Chunking.formatCondition("t", 0) : ""),
            List.of(table),
            List.of(),
            -1,
            SessionSettings.createDefault("UTC"),
            "user" + key % 3,
            "query" + key,
            0.05,
            0,
            600_000)
        .withPages(
            List.of(),
            isChunked ? new Operation.Chunking(table.name(), 5_000, 100, List.of()) : null)
        .withKeyedScan(
            new KeyedScan(
                scanSql,
                select.formatted(KeyedScan.ROWS_NAME),
                List.of(),
                List.of(Integer.toString(key)),
                0,
                0.001,
                null));
  }

  private static String sumRows(SourceStatement statement, CancellationToken token) {
    try (SnapshotLease lease = gateway.gateway.openSnapshot("s", true)) {
      List<List<String>> rows = TestGateway.executeStatement(lease, statement, token);
      assertThat(lease.findReport()).isPresent();
      return Long.toString(rows.stream().mapToLong(row -> Long.parseLong(row.getFirst())).sum());
    } catch (QueryException failure) {
      return failure.getMessage();
    }
  }

  private static List<String> listExpectedSums() {
    return new ArrayList<>(
        IntStream.range(0, STATEMENT_COUNT)
            .mapToObj(key -> Integer.toString(key * ROWS_PER_KEY))
            .toList());
  }

  private static long countSleepingSessions(boolean isBlocker) {
    return server.queryLong(
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND (query LIKE '%blocker%') = "
            + isBlocker);
  }

  private static double countMergedStatements() {
    return REGISTRY.counter("crosswind.source.merged.statements", "server", "s").count();
  }
}
