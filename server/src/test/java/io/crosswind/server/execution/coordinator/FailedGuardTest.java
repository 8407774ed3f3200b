package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.crosswind.planner.cost.AssumedConditions;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.catalog.TestNode;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.query.ClientQuery;
import io.crosswind.server.query.QueryRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The SQLSTATE of a failed guard is internal, and never the outcome of an execution. */
class FailedGuardTest {
  private static final String USER = "ana";
  private static final SessionSettings SETTINGS = SessionSettings.createDefault("UTC");

  /** The first plan assumes that the recursion ends before its 12th iteration. */
  private static final String SQL =
      """
      WITH RECURSIVE walk(id) AS (SELECT id FROM b.roots UNION ALL
      SELECT previous_id FROM walk JOIN a.orders USING (id) WHERE previous_id > 0) TABLE walk\
      """;

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript("postgres", "CREATE DATABASE b");
    server.executeScript(
        "a",
        """
        CREATE TABLE orders AS SELECT i AS id, i - 1 AS previous_id FROM generate_series(1, 600000) i;
        ALTER TABLE orders ADD PRIMARY KEY (id); ANALYZE orders\
        """);
    server.executeScript("b", "CREATE TABLE roots AS SELECT 12 AS id; ANALYZE roots");
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b"), "");
    node.awaitTable("a.orders");
    node.awaitTable("b.roots");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void plansAgainAfterTheRetryBudgetIsExhausted() {
    var nowNanos = new AtomicLong();
    var retryBudget = new RetryBudget(nowNanos::get, () -> true);
    while (!retryBudget.isExhausted()) {
      nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
      assertThat(retryBudget.tryStartRetry()).isTrue();
    }

    assertThat(countResultRows(retryBudget, /* hasFixedShape= */ false)).isEqualTo(12);
  }

  @Test
  void failsWithASerializationFailureIfThePlanCannotChange() {
    var retryBudget = new RetryBudget(System::nanoTime, () -> true);

    QueryException failure =
        catchThrowableOfType(
            QueryException.class, () -> countResultRows(retryBudget, /* hasFixedShape= */ true));

    assertThat(failure.getError().sqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  /** {@code hasFixedShape} treats the execution as if rows had left before its guard fails. */
  private static int countResultRows(RetryBudget retryBudget, boolean hasFixedShape) {
    CoordinatorServices services = node.getCoordinator().getServices();
    PlannedQuery query = planQuery(services);
    var context =
        new Assignment.QueryContext("query", USER, SETTINGS, 60_000, 0, AssumedConditions.NONE);
    try (Reservation reservation =
        services.admission().reserveQuery(USER, query.plan(), /* isStored= */ false)) {
      var execution =
          new Execution(
              context,
              query,
              reservation,
              retryBudget,
              services,
              node.getCoordinator().getReportRouter());
      try {
        // The lock delays the workers' reports.
        synchronized (execution) {
          execution.start(AdoptableStages.NONE, 0);
          if (hasFixedShape) {
            assertThat(
                    execution.pinStreams(
                        execution.getResultView(), List.of(), execution.getCancellation()))
                .isTrue();
          }
        }
        var rowCount = new AtomicInteger();
        new ResultReader(execution, services.worker(), true)
            .forEachBatch(batch -> rowCount.addAndGet(batch.rowCount()));
        return rowCount.get();
      } finally {
        var _ = execution.finish();
      }
    }
  }

  private static PlannedQuery planQuery(CoordinatorServices services) {
    var origin =
        new ClientQuery(
            USER,
            SQL,
            List.of(),
            List.of(),
            SETTINGS,
            PlannerOptions.DEFAULT,
            0,
            List.of(),
            System.nanoTime());
    var request =
        new QueryRequest(
            origin,
            services.localDatabase().analyzeQuery(SQL, List.of(), SETTINGS, USER),
            List.of());
    return PlannedQuery.planWhenReachable(
        () -> PlannedQuery.planQuery(request, Instant.now(), services));
  }
}
