package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.SwitchKind;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Site;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.balancing.RebindOffer;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.QueryThreads;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.execution.coordinator.PlanState.Change;
import io.crosswind.server.execution.stream.StreamStatus;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.execution.worker.WorkerReport;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.query.SwitchReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a planned query: applies the workers' reports, and acts on them at each safe point. */
final class Execution {
  private static final Logger LOGGER = LoggerFactory.getLogger(Execution.class);
  private static final Duration TICK = Duration.ofMillis(50);

  /** How long the reports of stages may trail the last row. */
  private static final long FINAL_REPORT_TIMEOUT_NANOS = Duration.ofMillis(300).toNanos();

  /** The same, if they are sure to come. Without its report, a stage is listed as cancelled. */
  private static final long EXPECTED_REPORT_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** Tells the reader of a stored query, whose rows no client has seen, to start again. */
  static final QueryError RESULT_DISCARDED =
      QueryError.of(SqlState.QUERY_CANCELED, "a retry has discarded the first rows of the result");

  private final boolean isStored;
  private final long id = ThreadLocalRandom.current().nextLong();
  private final String queryId;
  private final PlannedQuery query;
  private final Reservation reservation;
  private final CoordinatorServices services;
  private final ReportRouter reportRouter;
  private final StageGraph graph;
  private final Dispatcher dispatcher;
  private final RunningPlan runningPlan;
  private final PlanReviewer reviewer;
  private final FailureRecovery recovery;
  private final LateBinder lateBinder;
  private final HedgeRace hedgeRace;
  private final RouteChanges routeChanges;
  private final PassMonitor passMonitor;
  private final StallDetector stallDetector;
  private final UnionMonitor unionMonitor;
  private final CancellationToken retryCancellation = new CancellationToken();
  private volatile CancellationToken cancellation = new CancellationToken();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final CompletableFuture<Boolean> planCompletion = new CompletableFuture<>();
  private boolean isStopped;

  /** While true, the reports' thread reads the graph and the pins without this object's lock. */
  private boolean isPlanningRetry;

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
    isStored = context.storedAttempt() > 0;
    this.query = query;
    this.reservation = reservation;
    this.services = services;
    this.reportRouter = reportRouter;
    var _ = termination.thenRun(() -> planCompletion.complete(true));
    graph = new StageGraph(services.membership().getLocalNode());
    dispatcher =
        new Dispatcher(
            id,
            context,
            ProofConfirmation.mapProofs(query.request().query(), services),
            services,
            reportRouter);
    runningPlan =
        new RunningPlan(
            query,
            graph,
            dispatcher,
            reservation,
            query.allowsSwitches(services.config().get().planner()));
    hedgeRace = new HedgeRace(query.planSpace(), graph, runningPlan, services);
    routeChanges = new RouteChanges(runningPlan, services.telemetry());
    passMonitor = new PassMonitor(query, services);
    stallDetector = new StallDetector(graph, System.nanoTime());
    unionMonitor = new UnionMonitor(graph, System.nanoTime());
    lateBinder = new LateBinder(graph, services.telemetry());
    reviewer = new PlanReviewer(query, graph, runningPlan, hedgeRace, services);
    recovery = new FailureRecovery(query, graph, runningPlan, dispatcher, retryBudget, services);
  }

  synchronized void start(AdoptableStages adoptable, int takeoverCount) {
    ReportRouter.Mailbox mailbox =
        reportRouter.openMailbox(
            id, offer -> QueryThreads.startThread(() -> applyOffer(offer), this::handleThrowable));
    try {
      reviewer.expectRemainder(query.prediction());
      runningPlan.startPlan(query.prediction(), adoptable, takeoverCount);
    } finally {
      // Started last, so that it does not spin on this object's lock.
      QueryThreads.startThread(() -> processReports(mailbox), this::handleThrowable);
    }
    services.hedgeBudget().recordPlan(query.plan());
  }

  long getId() {
    return id;
  }

  /** Returns whether a statement at {@code source} is known to have passed its table checks. */
  boolean hasReadSource(String source) {
    return services.worker().getSnapshots(id).values().stream()
        .anyMatch(snapshot -> snapshot.source().equals(source));
  }

  synchronized ResultView getResultView() {
    return runningPlan.getResultView();
  }

  /** See {@link RunningPlan#pinStreams}. */
  synchronized boolean pinStreams(
      ResultView view, List<Integer> indexes, CancellationToken readerCancellation) {
    waitWhile(() -> isPlanningRetry, readerCancellation);
    readerCancellation.throwIfCancelled();
    return runningPlan.pinStreams(view, indexes);
  }

  /** Blocks while a failure awaits its retry, which is possible only until a row has left. */
  synchronized void awaitRecovery(CancellationToken readerCancellation) {
    waitWhile(recovery::hasPendingFailure, readerCancellation);
  }

  private synchronized void waitWhile(
      BooleanSupplier condition, CancellationToken readerCancellation) {
    while (condition.getAsBoolean() && !isStopped && !readerCancellation.isCancelled()) {
      try {
        wait(TICK.toMillis());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  /**
   * Returns a token that fires if the execution fails or discards its result, but not if its plan
   * is switched.
   */
  CancellationToken getCancellation() {
    return cancellation;
  }

  /**
   * Releases the workers. The future completes once their last reports have arrived or are late.
   */
  synchronized CompletableFuture<?> finish() {
    stop();
    if (graph.isPlanReported()) {
      termination.complete(null);
    }
    return termination;
  }

  /** Completes once every stage of the plan has been reported as ended, or with the execution. */
  CompletableFuture<?> getPlanCompletion() {
    return planCompletion;
  }

  /** Like {@link #finish}, for a reader that leaves the workers to other readers. */
  CompletableFuture<?> awaitPlanReports() {
    return Timeouts.completeOnTimeout(
            planCompletion.copy(), false, Duration.ofNanos(FINAL_REPORT_TIMEOUT_NANOS))
        .thenComposeAsync(
            _ ->
                Timeouts.completeOnTimeout(
                    planCompletion.copy(),
                    false,
                    Duration.ofNanos(getReportTimeoutNanos() - FINAL_REPORT_TIMEOUT_NANOS)),
            Thread::startVirtualThread);
  }

  private synchronized long getReportTimeoutNanos() {
    return graph.hasUnreportedStage() && !dispatcher.isAwaitingWorker() && !recovery.hasLostNode()
        ? EXPECTED_REPORT_TIMEOUT_NANOS
        : FINAL_REPORT_TIMEOUT_NANOS;
  }

  synchronized void fail(QueryError error) {
    cancellation.cancel(error);
    runningPlan.getResultView().cancellation().cancel(error);
    stop();
    termination.complete(null);
  }

  /** Stops without releasing the workers, if a later attempt may adopt their stages. */
  synchronized void abandonIfStored() {
    if (isStored) {
      reportRouter.abandonExecution(id);
      isStopped = true;
      retryCancellation.cancel(QueryAttempt.CANCELLED);
    }
  }

  /** Returns the source whose schema no longer matches the catalog, if that ended the execution. */
  synchronized Optional<String> findChangedSource() {
    return recovery.findChangedSource();
  }

  /** See {@link PassMonitor#findCorrectedPassCount}. */
  synchronized OptionalInt findCorrectedPassCount() {
    return passMonitor.findCorrectedPassCount();
  }

  /** Returns whether an unfinished stage of the current plan is on a node that is draining. */
  synchronized boolean hasDrainingStage() {
    return graph.listPlanStages().stream()
        .anyMatch(entry ->
            !entry.isFinished() && services.membership().isDraining(entry.stage.site().node()));
  }

  /**
   * Times count from a reader's {@code submittedNanos}. If it {@code hasLeft}, the unfinished
   * stages appear as cancelled.
   */
  synchronized ExecutionSummary summarize(long submittedNanos, boolean hasLeft) {
    double offsetMillis = (submittedNanos - query.request().receivedNanos()) / 1e6;
    return ExecutionSummary.create(
        graph,
        isStopped ? finalSnapshots : services.worker().getSnapshots(id),
        runningPlan.listSwitches().stream()
            .map(each ->
                new SwitchReport(
                    each.atMs() - offsetMillis,
                    each.reason(),
                    each.keptStages(),
                    each.abandonedStages(),
                    each.predictedGainMs(),
                    each.kind()))
            .toList(),
        submittedNanos,
        isStopped || hasLeft);
  }

  /** To be called once, after the last reports. */
  void recordWork(boolean isRequired) {
    Runnable learning;
    synchronized (this) {
      // A cancelled search may still be using the plan space.
      learning = isPlanningRetry ? () -> {} : reviewer.prepareLearning(isRequired);
    }
    learning.run();
  }

  synchronized ExecutionProgress getProgress() {
    return graph.getProgress(System.nanoTime());
  }

  /** See {@link StageGraph#mapSnapshotNanos}. */
  synchronized Map<String, Long> mapSnapshotNanos() {
    return graph.mapSnapshotNanos(System.nanoTime());
  }

  /** Simulates the rest of the current plan. */
  synchronized double predictRemainingSeconds() {
    return isStopped
        ? 0
        : services
            .telemetry()
            .getCostModel()
            .predictPlan(runningPlan.getPlan(), graph.getProgress(System.nanoTime()))
            .seconds();
  }

  private void stop() {
    if (!isStopped) {
      isStopped = true;
      stopNanos = System.nanoTime();
      retryCancellation.cancel(QueryAttempt.CANCELLED);
      hedgeRace.cancel();
      finalSnapshots = services.worker().getSnapshots(id);
      dispatcher.releaseWorkers();
    }
  }

  private void processReports(ReportRouter.Mailbox mailbox) {
    try {
      while (!termination.isDone()) {
        processSafePoint(mailbox.takeReports()).ifPresent(this::runRetry);
      }
    } finally {
      reportRouter.closeMailbox(id);
    }
  }

  private void handleThrowable(Throwable failure) {
    if (!(failure instanceof QueryException)) {
      LOGGER.error("the coordinator of query {} failed", queryId, failure);
    }
    fail(QueryError.fromThrowable(failure));
  }

  /** Holds no lock during the search, so that cancellations and reports do not wait for it. */
  private void runRetry(SwitchKind kind) {
    PlanSwitch retry;
    try {
      retry = recovery.planRetry(kind, retryCancellation);
    } catch (QueryException noPlan) {
      endRetry(() -> recovery.handlePlanningError(noPlan.getError()));
      return;
    }
    endRetry(() -> {
      recovery.finishRetry(retry.plan());
      switchPlan(retry);
    });
  }

  private synchronized void endRetry(Runnable action) {
    if (isStopped) {
      return;
    }
    isPlanningRetry = false;
    notifyAll();
    try {
      action.run();
    } catch (QueryException failure) {
      fail(failure.getError());
    }
  }

  /** Returns the kind of the retry to plan, if one has started. */
  private synchronized Optional<SwitchKind> processSafePoint(
      List<ReportRouter.ReceivedReport> reports) {
    try {
      reports.forEach(this::applyReport);
      if (!isStopped) {
        recovery.checkWorkers();
        if (allowsChange(Change.NODE_REPLACEMENT)) {
          recovery.replaceSuspectedWorkers();
        }
        if (recovery.hasPendingFailure()) {
          return tryStartRetry();
        }
        findSwitch().ifPresent(this::switchPlan);
        if (!reports.isEmpty()) {
          runningPlan.releaseHeldStages();
        }
        runningPlan.cancelUnneededStages();
        if (recovery.hasReleasedRows() && unionMonitor.updateUnions(System.nanoTime())) {
          runningPlan.dispatchStages();
        }
        if (!reports.isEmpty() && graph.isPlanReported()) {
          planCompletion.complete(true);
        }
        checkStall();
      } else if (graph.isPlanReported()
          || System.nanoTime() - stopNanos > getReportTimeoutNanos()) {
        termination.complete(null);
      }
    } catch (QueryException failure) {
      fail(failure.getError());
    }
    return Optional.empty();
  }

  /** Where a node releases rows, its stages may be paused for a slow client or link. */
  private void checkStall() {
    if (stallDetector.checkStall(
        System.nanoTime(), () -> dispatcher.hasCurrentReports() && !recovery.hasReleasedRows())) {
      LOGGER
          .atError()
          .addKeyValue("query_id", queryId)
          .log("the execution has stalled:\n{}", graph.formatPlan());
      throw new QueryException(StallDetector.STALLED);
    }
  }

  private synchronized void applyOffer(RebindOffer offer) {
    if (isStopped || !allowsChange(Change.LATE_BINDING)) {
      return;
    }
    try {
      lateBinder
          .findSwitch(runningPlan.getPlan(), offer)
          .filter(this::avoidsLostNodes)
          .ifPresent(this::switchPlan);
    } catch (QueryException failure) {
      fail(failure.getError());
    }
  }

  private void applyReport(ReportRouter.ReceivedReport received) {
    WorkerReport report = received.report();
    if (!dispatcher.isCurrent(received.node(), report)) {
      return;
    }
    if (report.version() != WorkerReport.LOST_VERSION) {
      applyStatuses(
          report, dispatcher.recordReport(received.node(), report, received.receivedNanos()));
    }
    if (report.hasStartingStage()) {
      stallDetector.recordActivity();
    }
    if (!isStopped) {
      recovery.inspectReport(received.node(), report);
      passMonitor.recordCompression(received.node(), report.compressionRatio());
    }
  }

  private void applyStatuses(WorkerReport report, long clockOffsetNanos) {
    for (StreamStatus status : report.streams()) {
      StreamEntry stream = graph.getStream(status.streamId());
      stream.applyStatus(status, clockOffsetNanos);
      routeChanges.observeStream(stream);
    }
    for (WorkerReport.StageStatus status : report.stages()) {
      StageEntry entry = graph.getStage(status.number());
      entry.applyStatus(status, clockOffsetNanos);
      if (entry.isFinished()) {
        reservation.releaseStage(entry.stage.id());
      }
      if (graph.isLive(entry)) {
        reviewer.observeStage(entry);
      }
    }
  }

  private Optional<SwitchKind> tryStartRetry() {
    hedgeRace.cancel();
    if (isStored && runningPlan.hasFixedShape()) {
      runningPlan.unpinStreams();
      CancellationToken readerCancellation = cancellation;
      cancellation = new CancellationToken();
      readerCancellation.cancel(RESULT_DISCARDED);
    }
    Optional<SwitchKind> kind = recovery.tryStartRetry();
    isPlanningRetry = kind.isPresent();
    return kind;
  }

  private Optional<PlanSwitch> findSwitch() {
    if (allowsChange(Change.PASS_CORRECTION)) {
      passMonitor.checkProgress(runningPlan.getPlan(), graph);
    }
    if (allowsChange(Change.RACE_DECISION)) {
      return hedgeRace.findWinner();
    }
    return allowsChange(Change.REVIEW)
        ? reviewer.findSwitch().filter(this::avoidsLostNodes)
        : Optional.empty();
  }

  private boolean allowsChange(Change change) {
    return new PlanState(
            runningPlan.hasFixedShape(),
            runningPlan.isFinal(),
            hedgeRace.isRunning(),
            recovery.hasReleasedRows(),
            recovery.hasPendingFailure(),
            dispatcher.isAwaitingWorker(),
            query.allowsSwitches(services.config().get().planner()))
        .allowsChange(change);
  }

  private boolean avoidsLostNodes(PlanSwitch planSwitch) {
    return !recovery.hasLostNode() || runningPlan.allowsMove(planSwitch.plan());
  }

  private void switchPlan(PlanSwitch planSwitch) {
    stallDetector.recordActivity();
    reviewer.expectRemainder(planSwitch.prediction());
    runningPlan.switchPlan(planSwitch);
    LOGGER.atInfo().addKeyValue("query_id", queryId).log("plan switched: {}", planSwitch.reason());
  }
}
