package io.crosswind.server.execution.coordinator;

import com.google.common.collect.Queues;
import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.Replanner;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.execution.worker.WorkerReport;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.query.SwitchReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a planned query: applies reports, switches plans and replaces sites that fail. */
final class Execution {
  private static final Logger LOGGER = LoggerFactory.getLogger(Execution.class);
  private static final long TICK_MILLIS = 50;

  /** How long the reports of stages may trail the last row. */
  private static final long FINAL_REPORT_TIMEOUT_NANOS = Duration.ofMillis(300).toNanos();

  private static final QueryError SUPERSEDED =
      QueryError.of(SqlState.QUERY_CANCELED, "the plan was switched");

  /**
   * The streams that form the current plan's result. {@code cancellation} fires when they do not.
   */
  record ResultView(List<Integer> streamIds, CancellationToken cancellation) {}

  private final long id = ThreadLocalRandom.current().nextLong();
  private final String queryId;
  private final PlannedQuery query;
  private final Reservation reservation;
  private final RetryBudget retryBudget;
  private final CoordinatorServices services;
  private final ReportRouter reportRouter;
  private final StageGraph graph;
  private final Dispatcher dispatcher;
  private final Replanner replanner;
  private final long startNanos = System.nanoTime();
  private final List<SwitchReport> switches = new ArrayList<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private Plan plan;
  private ResultView resultView = new ResultView(List.of(), new CancellationToken());
  private boolean isPlanFinal;
  private boolean hasLostNode;
  private @Nullable QueryError unrecoveredError;
  private @Nullable String changedSource;
  private boolean isStopped;
  private long stopNanos;
  private Map<Site, SnapshotReport> finalSnapshots = Map.of();

  Execution(
      Assignment.QueryContext context,
      PlannedQuery query,
      Reservation reservation,
      RetryBudget retryBudget,
      CoordinatorServices services,
      ReportRouter reportRouter) {
    queryId = context.queryId();
    this.query = query;
    this.reservation = reservation;
    this.retryBudget = retryBudget;
    this.services = services;
    this.reportRouter = reportRouter;
    plan = query.plan();
    graph = new StageGraph(services.membership().getLocalNode());
    dispatcher = new Dispatcher(id, context, services);
    replanner =
        new Replanner(query.planSpace(), query.random(), query.request().options().forceSwitches());
  }

  synchronized void start() {
    BlockingQueue<ReportRouter.ReceivedReport> mailbox = reportRouter.openMailbox(id);
    Thread.startVirtualThread(() -> processReports(mailbox));
    adoptPlan(plan, query.prediction());
  }

  long getId() {
    return id;
  }

  synchronized ResultView getResultView() {
    return resultView;
  }

  /**
   * Forbids further switches, because rows are about to leave. Fails if {@code view} is outdated.
   */
  synchronized boolean finalizePlan(ResultView view) {
    isPlanFinal = view.equals(resultView) && !view.cancellation().isCancelled();
    return isPlanFinal;
  }

  /**
   * Releases the workers. The future completes once their last reports have arrived or are late.
   */
  synchronized CompletableFuture<Boolean> finish() {
    stop();
    if (graph.isPlanReported()) {
      termination.complete(true);
    }
    return termination;
  }

  synchronized void fail(QueryError error) {
    resultView.cancellation().cancel(error);
    stop();
    termination.complete(false);
  }

  /** Returns the source whose schema no longer matches the catalog, if that ended the execution. */
  synchronized Optional<String> findChangedSource() {
    return Optional.ofNullable(changedSource);
  }

  synchronized ExecutionSummary summarize() {
    return ExecutionSummary.create(
        graph,
        isStopped ? finalSnapshots : services.worker().getSnapshots(id),
        switches,
        query.request().receivedNanos(),
        isStopped);
  }

  private void stop() {
    if (!isStopped) {
      isStopped = true;
      stopNanos = System.nanoTime();
      finalSnapshots = services.worker().getSnapshots(id);
      dispatcher.releaseWorkers();
    }
  }

  private void processReports(BlockingQueue<ReportRouter.ReceivedReport> mailbox) {
    try {
      while (!termination.isDone()) {
        List<ReportRouter.ReceivedReport> reports = new ArrayList<>();
        Queues.drainUninterruptibly(mailbox, reports, 1, Duration.ofMillis(TICK_MILLIS));
        mailbox.drainTo(reports);
        processSafePoint(reports);
      }
    } catch (RuntimeException | StackOverflowError failure) {
      LOGGER.error("the coordinator of query {} failed", queryId, failure);
      fail(QueryError.fromThrowable(failure));
    } finally {
      reportRouter.closeMailbox(id);
    }
  }

  private synchronized void processSafePoint(List<ReportRouter.ReceivedReport> reports) {
    reports.forEach(this::applyReport);
    if (isStopped) {
      if (graph.isPlanReported() || System.nanoTime() - stopNanos > FINAL_REPORT_TIMEOUT_NANOS) {
        termination.complete(graph.isPlanReported());
      }
      return;
    }
    dispatcher.checkWorkers().forEach(node -> handleNodeLoss(node, "failed or is unreachable"));
    if (unrecoveredError != null) {
      recoverFromError(unrecoveredError);
    } else if (!isPlanFinal
        && !hasLostNode
        && query.allowsSwitches(services.config().get().planner())) {
      if (query.request().options().forceSwitches()) {
        reviewPlan();
      } else {
        PlanningGate.tryRunReview(this::reviewPlan);
      }
    }
  }

  private void reviewPlan() {
    long nowNanos = System.nanoTime();
    Optional<PlanSwitch> planSwitch;
    try {
      planSwitch =
          replanner.reviewPlan(
              plan,
              graph.getProgress(nowNanos),
              services.telemetry()::getCostModel,
              (nowNanos - startNanos) / 1e9);
    } catch (QueryException noPlan) {
      // No new plan exists while a source is unreachable, but the running one may not need it
      // again.
      return;
    }
    planSwitch.ifPresent(this::switchPlan);
  }

  private void applyReport(ReportRouter.ReceivedReport received) {
    WorkerReport report = received.report();
    if (report.version() == WorkerReport.LOST_VERSION) {
      handleNodeLoss(received.node(), "lost its part of the query");
      return;
    }
    OptionalLong clockOffsetNanos =
        dispatcher.recordReport(received.node(), report, received.receivedNanos());
    if (clockOffsetNanos.isEmpty()) {
      return;
    }
    report
        .streams()
        .forEach(status ->
            graph.getStream(status.streamId()).applyStatus(status, clockOffsetNanos.getAsLong()));
    for (WorkerReport.StageStatus status : report.stages()) {
      StageEntry entry = graph.getStage(status.number());
      entry.applyStatus(status, clockOffsetNanos.getAsLong());
      if (entry.isFinished()) {
        reservation.releaseStage(entry.stage.id());
      }
      if (status.error() != null && !isStopped && graph.isLive(entry)) {
        handleStageError(entry, status.error());
      }
    }
    for (String target : report.unreachableNodes()) {
      boolean isTargetLocal = target.equals(services.membership().getLocalNode());
      handleNodeLoss(
          isTargetLocal ? received.node() : target,
          "cannot exchange rows with node \"%s\""
              .formatted(isTargetLocal ? target : received.node()));
    }
  }

  private void handleStageError(StageEntry entry, QueryError error) {
    if (error.kind() != QueryError.Kind.TRANSIENT && graph.listPlanStages().contains(entry)) {
      if (error.kind() == QueryError.Kind.SCHEMA_CHANGED
          && entry.stage.site() instanceof Site.Server server) {
        changedSource = server.source();
      }
      fail(error);
      return;
    }
    if (entry.stage.site() instanceof Site.Server server
        && !error.sqlState().equals(WorkerReport.SNAPSHOT_RELEASED)) {
      graph.excludeServer(server.server());
    }
    graph.discardSite(entry.stage.site());
    if (!graph.isPlanIntact()) {
      unrecoveredError = error;
    }
  }

  /** A plan that already holds everything that it needs from the node goes on without it. */
  private void handleNodeLoss(String node, String cause) {
    if (isStopped || !dispatcher.markLost(node)) {
      return;
    }
    hasLostNode = true;
    if (graph.isNodeNeeded(node)) {
      unrecoveredError =
          QueryError.of(SqlState.CONNECTION_FAILURE, "node \"%s\" %s".formatted(node, cause))
              .withKind(QueryError.Kind.TRANSIENT);
    }
  }

  /** Plans again with the surviving stages, or tries at a later tick if no plan is possible yet. */
  private void recoverFromError(QueryError error) {
    if (isPlanFinal || retryBudget.isExhausted()) {
      fail(error);
      return;
    }
    if (!retryBudget.tryStartRetry()) {
      return;
    }
    dispatcher.listLostNodes().forEach(graph::discardNode);
    hasLostNode = false;
    CostModel costModel = services.telemetry().getCostModel();
    ExecutionProgress progress = graph.getProgress(System.nanoTime());
    Plan newPlan;
    try {
      newPlan =
          PlanningGate.runSearch(
              services.config().get().limits(),
              () -> query.planSpace().choosePlan(costModel, progress, query.random()));
    } catch (QueryException noPlan) {
      unrecoveredError = noPlan.getError().withKind(QueryError.Kind.TRANSIENT);
      return;
    }
    unrecoveredError = null;
    switchPlan(
        new PlanSwitch(
            newPlan,
            costModel.predictPlan(newPlan, progress),
            "retry after: " + error.message(),
            0));
  }

  private void switchPlan(PlanSwitch planSwitch) {
    List<Integer> oldNumbers = graph.listPlanStageNumbers();
    int oldStageCount = graph.listAllStages().size();
    adoptPlan(planSwitch.plan(), planSwitch.prediction());
    reservation.updatePlan(plan);
    List<Integer> newNumbers = graph.listPlanStageNumbers();
    switches.add(
        new SwitchReport(
            (System.nanoTime() - query.request().receivedNanos()) / 1e6,
            planSwitch.reason(),
            newNumbers.stream().filter(number -> number <= oldStageCount).toList(),
            oldNumbers.stream().filter(number -> !newNumbers.contains(number)).toList(),
            planSwitch.gainSeconds() * 1e3));
    LOGGER.atInfo().addKeyValue("query_id", queryId).log("plan switched: {}", planSwitch.reason());
  }

  private void adoptPlan(Plan newPlan, Prediction prediction) {
    plan = newPlan;
    graph.adoptPlan(newPlan, prediction);
    replanner.expectRemainder(prediction, (System.nanoTime() - startNanos) / 1e9);
    if (!dispatcher.dispatchPlan(graph, query.request().query().catalog())) {
      fail(
          QueryError.of(
                  SqlState.CONNECTION_FAILURE,
                  "a node that the query needs lost its part of the query")
              .withKind(QueryError.Kind.TRANSIENT));
      return;
    }
    ResultView oldView = resultView;
    resultView = new ResultView(graph.listResultStreamIds(), new CancellationToken());
    oldView.cancellation().cancel(SUPERSEDED);
  }
}
