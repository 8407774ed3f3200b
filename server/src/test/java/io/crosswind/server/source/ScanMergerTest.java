package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Queues statements behind a blocked one, and compares their outcomes with those of separate runs.
 */
class ScanMergerTest {
  private static final int STATEMENT_COUNT = 8;
  private static TestPostgres server;

  @TempDir Path directory;
  private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
  private final Map<Integer, CancellationToken> cancellations = new HashMap<>();
  private final AtomicInteger mergedCount = new AtomicInteger();
  private TestGateway gateway;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) {
    server = new TestPostgres(serverDirectory);
    // The view makes every scan slow enough to be merged, on a machine of any speed.
    server.executeScript(
        "postgres",
        """
        CREATE TABLE rows AS SELECT nullif(n % 7, 6) AS k, n AS v, ('it''s $' || n % 5)::varchar AS s
          FROM generate_series(1, 300) AS n;
        CREATE VIEW t AS SELECT * FROM rows WHERE (SELECT true FROM pg_sleep(0.03))\
        """);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void startGateway() throws IOException {
    Metrics.addRegistry(metrics);
    gateway = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 2), 1);
  }

  @AfterEach
  void closeGateway() {
    gateway.close();
    Metrics.removeRegistry(metrics);
  }

  /** In each statement, # is its index, and backticks are double quotes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), sum(`a`.`v`) FROM `public`.`t` `a` WHERE (`a`.`k` = #) AND (`a`.`v` > #0) GROUP BY ()",
        "SELECT `a`.`v`, `a`.`s` FROM `public`.`t` `a` WHERE (`a`.`k` = '#'::bigint) ORDER BY `a`.`v` DESC LIMIT 5",
        "SELECT `a`.`k` FROM `public`.`t` `a` WHERE ((`a`.`s`)::text = 'it''s $#'::text) ORDER BY `a`.`v`",
        "SELECT  FROM `public`.`t` `a` WHERE (`a`.`k` = #) AND ((`a`.`s`)::text = 'it''s $1'::text)",
        "SELECT `a`.`v`, rank() OVER (ORDER BY `a`.`s`) FROM `public`.`t` `a` WHERE (`a`.`k` = ANY ($1::integer[])) ORDER BY `a`.`v`",
        "SELECT `t`.`v` FROM `public`.`t` `t` WHERE (`t`.`v` <> ALL ($1::integer[])) AND (`t`.`k` = #) ORDER BY `t`.`v`"
      })
  void returnsEachStatementsOwnRows(String template) {
    assertThat(executeQueued(template)).isEqualTo(executeSeparately(template));
    assertThat(countMergedStatements()).isEqualTo(STATEMENT_COUNT - 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT # FROM `public`.`t` `a` WHERE (`a`.`k` = #)",
        "SELECT count(*) FROM `public`.`t` `a` WHERE ((`a`.`k` = #) OR (`a`.`v` = 1))",
        "SELECT count(*) FROM `public`.`t` `a` WHERE (`a`.`k` = #) IS NOT TRUE",
        "SELECT count(*) FROM `public`.`t` `a` WHERE (`a`.`k` >= #)",
        "SELECT `a`.*::record FROM `public`.`t` `a` WHERE (`a`.`k` = #) ORDER BY `a`.`v`",
        "SELECT (SELECT count(*) FROM `public`.`t` `b`) FROM `public`.`t` `a` WHERE (`a`.`k` = #)"
      })
  void leavesOtherStatementsAlone(String template) {
    assertThat(executeQueued(template)).isEqualTo(executeSeparately(template));
    assertThat(countMergedStatements()).isZero();
  }

  @Test
  void raisesAnErrorOnlyInTheStatementThatCausesIt() {
    String template = "SELECT sum(1 / (`a`.`k` - 3)) FROM `public`.`t` `a` WHERE (`a`.`k` = #)";

    assertThat(executeQueued(template))
        .isEqualTo(executeSeparately(template))
        .containsOnlyOnce("22012");
  }

  @Test
  void stopsMergedStatementForCancelledMemberAndRunsOthersAlone() {
    // Only the member with key 3 sleeps, so its cancellation is all that lets the others end.
    String template =
        "SELECT count(pg_sleep(600 * (`a`.`k` = 3)::integer)::text) FROM `public`.`t` `a` WHERE (`a`.`k` = #)";

    List<CompletableFuture<String>> outcomes = startQueued(template);
    waitUntil(() -> mergedCount.get() == STATEMENT_COUNT - 2);
    cancellations.get(3).cancel(QueryError.ofCancellation("cancelled by test"));

    assertThat(outcomes.stream().map(CompletableFuture::join))
        .containsExactly(
            "[[42]]", "[[43]]", "[[43]]", "57014", "[[43]]", "[[43]]", "[[0]]", "[[0]]");
    // The shape is still merged.
    executeQueued(template.replace("= #", "= 1#"));
    assertThat(countMergedStatements()).isEqualTo(STATEMENT_COUNT);
  }

  @Test
  void suspendedLeaseStartsNothingUntilItResumes() {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(lease.suspendIfUnbound(Duration.ofHours(1))).isTrue();
      var cancellation = new CancellationToken();
      var outcome =
          CompletableFuture.runAsync(
              () ->
                  TestGateway.executeStatement(lease, createStatement("SELECT 1", 0), cancellation),
              Thread::startVirtualThread);
      waitUntil(() -> lease.findQueuedWork(0).isPresent());
      assertThat(executeStatement(createStatement("SELECT 2", 0))).isEqualTo("[[2]]");
      assertThat(lease.isUnbound()).isTrue();
      cancellation.cancel(SourceErrors.createUnreachableError("moved"));
      waitUntil(outcome::isCompletedExceptionally);
      assertThat(lease.findReport()).isEmpty();
    }
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(lease.suspendIfUnbound(Duration.ofMillis(20))).isTrue();
      assertThat(TestGateway.queryValue(lease, "SELECT 3")).isEqualTo("3");
      assertThat(lease.suspendIfUnbound(Duration.ofHours(1))).isFalse();
    }
  }

  private List<String> executeSeparately(String template) {
    return IntStream.range(0, STATEMENT_COUNT)
        .mapToObj(index -> executeStatement(createStatement(template, index)))
        .toList();
  }

  private List<String> executeQueued(String template) {
    return startQueued(template).stream().map(CompletableFuture::join).toList();
  }

  /** The gateway has one connection, which a statement occupies until all others are queued. */
  private List<CompletableFuture<String>> startQueued(String template) {
    cancellations.clear();
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    try (PostgresConnection lockHolder = server.openConnection("postgres")) {
      lockHolder.execute("SELECT pg_advisory_lock(1)");
      List<SourceStatement> statements = new ArrayList<>();
      statements.add(createStatement("SELECT pg_advisory_xact_lock(1)", 0));
      statements.add(createStatement("SELECT 1", 0));
      IntStream.range(0, STATEMENT_COUNT)
          .forEach(index -> statements.add(createStatement(template, index)));
      for (SourceStatement statement : statements) {
        var cancellation = new CancellationToken();
        cancellations.put(outcomes.size() - 2, cancellation);
        outcomes.add(
            CompletableFuture.supplyAsync(
                () -> executeStatement(statement, cancellation), Thread::startVirtualThread));
        waitUntil(() -> {
          ServerActivity activity = gateway.gateway.listOwnedServers().getFirst();
          return activity.runningCount() + activity.queuedCount() == outcomes.size();
        });
      }
    }
    return outcomes.subList(2, outcomes.size());
  }

  private String executeStatement(SourceStatement statement) {
    return executeStatement(statement, new CancellationToken());
  }

  /** Returns the rows or the SQLSTATE. */
  private String executeStatement(SourceStatement statement, CancellationToken cancellation) {
    try (SnapshotLease lease = gateway.gateway.openSnapshot("s", true)) {
      List<Batch> batches = new ArrayList<>();
      StatementListener listener =
          new StatementListener() {
            @Override
            public void markRunning() {}

            @Override
            public void markMerged() {
              mergedCount.incrementAndGet();
            }
          };
      lease.execute(statement, listener, batches::add, cancellation);
      assertThat(lease.findReport()).isPresent();
      return TestBatches.listRows(batches).toString();
    } catch (QueryException failure) {
      return failure.getError().sqlState();
    }
  }

  private static SourceStatement createStatement(String template, int index) {
    List<List<String>> keys = List.of(List.of("" + index), List.of("" + (index + 2)));
    return new SourceStatement(
        template.replace('`', '"').replace("#", "" + index),
        List.of(),
        template.contains("$1::")
            ? List.of(new SourceStatement.Input(BatchBuilder.createBatches(1, keys), 1))
            : List.of(),
        -1,
        SessionSettings.createDefault("UTC"),
        "user",
        0.03,
        0,
        600_000);
  }

  private double countMergedStatements() {
    return metrics.counter("crosswind.source.merged.statements", "server", "s").count();
  }
}
