package io.crosswind.server.execution.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.adaptive.Replanner;
import io.crosswind.planner.cost.AssumedConditions;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.execution.worker.WorkerReport;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.ClientQuery;
import io.crosswind.server.query.QueryRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and compiles the code of a query's path before the first client needs it. It plans queries
 * that it derives from the catalog, and passes generated rows between the nodes. It reads no source
 * and saves nothing. See journal/execution-warm-up.md.
 */
final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final String USER = "crosswind";
  private static final int ROUND_COUNT = 120;

  /** Planning needs more rounds than analysis, which is mostly PostgreSQL's time. */
  private static final int PLANS_PER_ROUND = 3;

  private static final int ROUNDS_PER_EXECUTION = 5;
  private static final Duration MAX_DURATION = Duration.ofSeconds(5);
  private static final Duration MAX_ELAPSED_TIME = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final CoordinatorServices services;
  private final ReportRouter reportRouter;
  private final SessionSettings settings = SessionSettings.createDefault("UTC");

  WarmUp(CoordinatorServices services, ReportRouter reportRouter) {
    this.services = services;
    this.reportRouter = reportRouter;
  }

  /**
   * Blocks for a bounded time, and pauses while {@code isIdle} is false. Real queries alone would
   * load the code of each form of query at its first use, which takes 50 to 150 ms.
   */
  void runRounds(BooleanSupplier isIdle) {
    long deadlineNanos = System.nanoTime() + MAX_ELAPSED_TIME.toNanos();
    List<LogicalTable> allTables =
        services.catalogService().getCatalog().tables().values().stream()
            .filter(table -> !table.columns().isEmpty())
            .toList();
    // Each partition is also a table of its source, but most queries read the configured tables.
    List<LogicalTable> configuredTables =
        allTables.stream().filter(table -> table.name().schema().equals("public")).toList();
    List<LogicalTable> tables = configuredTables.isEmpty() ? allTables : configuredTables;
    RandomGenerator random = new SplittableRandom(1);
    boolean hasSeenQuery = false;
    long workNanos = 0;
    int round = 0;
    while (round < ROUND_COUNT
        && !tables.isEmpty()
        && (round < WarmUpQueries.countForms() || workNanos < MAX_DURATION.toNanos())
        && System.nanoTime() - deadlineNanos < 0) {
      services.nodeCompatibility().prefetchVersions();
      if (!isIdle.getAsBoolean()) {
        hasSeenQuery = true;
        Uninterruptibles.sleepUninterruptibly(PAUSE);
        continue;
      }
      long startNanos = System.nanoTime();
      try {
        PlannedQuery query = planQuery(WarmUpQueries.formatQuery(round, tables, random));
        if (round % ROUNDS_PER_EXECUTION == 0) {
          if (!hasSeenQuery) {
            executeGeneratedRows(query);
          }
          reviewPlan(query);
        }
      } catch (QueryException failure) {
        // The columns that were drawn may not be comparable, and sources or nodes may be down.
        LOGGER.debug("warm-up round {} failed: {}", round, failure.getMessage());
      }
      workNanos += System.nanoTime() - startNanos;
      round++;
    }
  }

  private PlannedQuery planQuery(String sql) {
    AnalyzedQuery analyzed = services.localDatabase().analyzeQuery(sql, List.of(), settings, USER);
    var request =
        new QueryRequest(
            new ClientQuery(
                USER,
                sql,
                List.of(),
                List.of(),
                settings,
                PlannerOptions.DEFAULT,
                0,
                List.of(),
                System.nanoTime()),
            analyzed,
            List.of());
    for (int count = 1; count < PLANS_PER_ROUND; count++) {
      var _ = PlannedQuery.planQuery(request, Instant.now(), services);
    }
    return PlannedQuery.planQuery(request, Instant.now(), services);
  }

  /** Reviews the plan as if each of its stages had run late and returned too many rows. */
  private void reviewPlan(PlannedQuery query) {
    var replanner = new Replanner(query.planSpace(), query.random(), false);
    var graph = new StageGraph(services.membership().getLocalNode());
    graph.adoptPlan(query.plan(), query.prediction());
    var progress = new StageProgress(StageProgress.State.RUNNING, 1 << 20, 1 << 24, 0, 0, 1, 0);
    for (StageEntry entry : graph.listPlanStages()) {
      entry.applyStatus(new WorkerReport.StageStatus(entry.number, progress, 0, null), 0);
    }
    CostModel costModel = services.telemetry().getCostModel();
    ExecutionProgress executionProgress = graph.getProgress(System.nanoTime());
    var _ = replanner.reviewPlan(query.plan(), executionProgress, costModel, 1, _ -> false);
  }

  private void executeGeneratedRows(PlannedQuery template) {
    CostModel costModel = services.telemetry().getCostModel();
    Plan plan = WarmUpPlan.createPlan(costModel);
    PlannedQuery query =
        new PlannedQuery(
            template.request(),
            (_, _, _) -> plan,
            template.random(),
            plan,
            costModel.predictPlan(plan, ExecutionProgress.NOT_STARTED));
    try (Reservation reservation =
        services.admission().reserveQuery(USER, plan, /* isStored= */ false)) {
      var context =
          new Assignment.QueryContext(
              "warm-up", USER, settings, MAX_DURATION.toMillis(), 0, AssumedConditions.NONE);
      Execution execution =
          new Execution(
              context,
              query,
              reservation,
              new RetryBudget(System::nanoTime, () -> true),
              services,
              reportRouter);
      try {
        execution.start(AdoptableStages.NONE, 0);
        new ResultReader(execution, services.worker(), true).forEachBatch(_ -> {});
      } finally {
        var _ = execution.finish();
      }
    }
  }
}
