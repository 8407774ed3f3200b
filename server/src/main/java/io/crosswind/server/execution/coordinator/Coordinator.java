package io.crosswind.server.execution.coordinator;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.cost.QueryEstimate;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.admission.AdmissionController;
import io.crosswind.server.admission.GroupQuotas;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.cluster.querylog.FinishingMark;
import io.crosswind.server.cluster.querylog.SavedQuery;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.PinnedTable;
import io.crosswind.server.query.ExplainOptions;
import io.crosswind.server.query.QueryAnnotations;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.QueryService;
import io.crosswind.server.query.QueryState;
import io.crosswind.server.query.RequestBuilder;
import io.crosswind.server.query.ResultPage;
import io.crosswind.server.query.RunningQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Accepts queries on this node, and takes over those of nodes that have failed. */
public final class Coordinator implements QueryService, AutoCloseable {
  private static final long UNAVAILABLE_RETRY_MILLIS = 1_000;

  private static final long PENDING_PLAN_TIMEOUT_MILLIS = 2_000;

  private static final Duration MAX_WARM_UP_DELAY = Duration.ofMinutes(2);

  /** Multi-host clients return to a restarted node as soon as it listens, before it has joined. */
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(5);

  private final long creationNanos = System.nanoTime();
  private final CoordinatorServices services;
  private final SlowStart slowStart =
      new SlowStart(Math.max(2, Runtime.getRuntime().availableProcessors()));
  private final ReportRouter reportRouter;
  private final QueryGroups groups;
  private final QueryDirectory directory;
  private final SupersessionMonitor supersessionMonitor;
  private final RequestBuilder requestBuilder;

  /** An attempt that is executing while the log saves its query. */
  private record Submission(QueryAttempt attempt, CompletableFuture<SavedQuery> save) {}

  public Coordinator(
      CoordinatorServices services, QueryDirectory directory, RequestBuilder requestBuilder) {
    this.services = services;
    this.requestBuilder = requestBuilder;
    reportRouter = new ReportRouter(services.exchange());
    groups = new QueryGroups(services, reportRouter);
    this.directory = directory;
    supersessionMonitor = new SupersessionMonitor(services, directory);
    QueryHandover.watchDisk(directory, services);
    services
        .membership()
        .addListener(() -> {
          if (mayLoseLog()) {
            directory.listAttempts().forEach(QueryAttempt::revokeFinishingMark);
          }
        });
    services
        .queryLog()
        .onTakeover(
            new QueryTakeover(services, requestBuilder, this::startTakeover)::takeOverQuery);
  }

  @VisibleForTesting
  CoordinatorServices getServices() {
    return services;
  }

  @VisibleForTesting
  ReportRouter getReportRouter() {
    return reportRouter;
  }

  /** Waits until the node accepts queries, and then exercises their path for a few seconds. */
  public void warmUp() {
    long deadlineNanos = System.nanoTime() + MAX_WARM_UP_DELAY.toNanos();
    while (findUnavailabilityReason().isPresent()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
    new WarmUp(services, reportRouter).runRounds(this::isIdle);
  }

  /** Stops the unfinished queries and leaves them in the log, for another node to take over. */
  @Override
  public void close() {
    supersessionMonitor.close();

    directory
        .listAttempts()
        .forEach(attempt ->
            attempt.abandon(
                QueryError.of(SqlState.CANNOT_CONNECT_NOW, "the node is shutting down")));
  }

  /** Returns whether every query of this node has published its final state. */
  public boolean isIdle() {
    return directory.isEmpty();
  }

  @Override
  public RunningQuery startQuery(QueryRequest request, CancellationToken cancellation) {
    Submission submission = submit(request, false, null, cancellation);
    StreamedQuery query = new StreamedQuery(submission.attempt(), cancellation);
    awaitSave(submission, submission.attempt().getCancellation());
    return query;
  }

  @Override
  public QueryReport submitQuery(QueryRequest request, @Nullable String idempotencyKey) {
    services.resultStore().checkFreeSpace();
    Submission submission = submit(request, true, idempotencyKey, new CancellationToken());
    StoredQuery.startDelivery(submission.attempt(), submission.save(), services);
    return awaitSave(submission, new CancellationToken()).report();
  }

  @Override
  public List<String> explainQuery(
      QueryRequest request, ExplainOptions options, CancellationToken cancellation) {
    var explainer = new QueryExplainer(request, options, services, cancellation);
    if (options.isAnalyze()) {
      Submission submission = submit(request, false, null, cancellation);
      QueryReport report;
      try (StreamedQuery query = new StreamedQuery(submission.attempt(), cancellation)) {
        awaitSave(submission, submission.attempt().getCancellation());
        query.forEachBatch(_ -> {});
        cancellation.await(submission.attempt().finishExecution());
        report = query.getReport();
      }
      return explainer.explainReport(
          PlannedQuery.planQuery(request, Instant.now(), services, cancellation), report);
    }
    PlannedQuery query = PlannedQuery.planQuery(request, Instant.now(), services, cancellation);
    QueryEstimate estimate = estimateQuery(query, false, 0, 0);
    return explainer.explainPlan(
        query, toMillis(estimate.seconds()), toMillis(estimate.p90Seconds()));
  }

  @Override
  public Optional<QueryReport> findReport(
      String id, long waitMillis, Predicate<String> isUserVisible) {
    return directory.findReport(id, waitMillis, isUserVisible);
  }

  @Override
  public QueryAnnotations readAnnotations(String id) {
    return services.queryLog().readAnnotations(id);
  }

  @Override
  public void shareQuery(String id, boolean isShared) {
    services.queryLog().shareQuery(id, isShared);
  }

  @Override
  public Optional<QueryReport> findSubmission(String user, String idempotencyKey) {
    return services.queryLog().findSubmission(user, idempotencyKey).map(SavedQuery::report);
  }

  @Override
  public Optional<ResultPage> readResultPage(String id, @Nullable String cursor) {
    return services
        .queryLog()
        .findQuery(id)
        .flatMap(query -> StoredQuery.readResultPage(query, cursor, services));
  }

  @Override
  public Optional<SessionSettings> findSettings(String id) {
    return services.queryLog().findQuery(id).map(SavedQuery::settings);
  }

  @Override
  public void cancelQuery(String id) {
    directory.cancelQuery(id);
  }

  @Override
  public boolean isSourceReachable(String source) {
    return services.catalogService().getSourceProbe().isReachable(source);
  }

  @Override
  public Optional<String> findUnavailabilityReason() {
    return services.membership().findDrainReason().or(this::findOutageReason);
  }

  private Optional<String> findOutageReason() {
    if (services.localDatabase().isUnresponsive()) {
      return Optional.of("the private PostgreSQL does not answer, and is being replaced");
    }
    if (!services.catalogService().isLoaded()) {
      return Optional.of("the node is importing the schemas of the sources");
    }
    if (services.queryLog().hasQuorum() && services.queryLog().hasBacklog()) {
      return Optional.of("the query log is working off a backlog");
    }
    return services.queryLog().hasQuorum()
        ? Optional.empty()
        : Optional.of(
            "the cluster has no quorum, so queries cannot be saved (%s)"
                .formatted(services.queryLog().describeQuorum()));
  }

  static QueryException countRefusal(QueryException failure) {
    if (failure.getError().retryAfterMillis() > 0) {
      QueryMetrics.recordRefusal(failure.getError());
    }
    return failure;
  }

  private Submission submit(
      QueryRequest request,
      boolean isStored,
      @Nullable String idempotencyKey,
      CancellationToken cancellation) {
    Instant now = Instant.ofEpochMilli(System.currentTimeMillis());
    checkAvailability(request, isStored);
    GroupQuotas.Permit permit;
    try {
      permit = services.admission().getGroupQuotas().acquirePermit(request.submitter().groups());
    } catch (QueryException failure) {
      throw countRefusal(failure);
    }
    try {
      Submission submission = startSubmission(request, now, isStored, idempotencyKey, cancellation);
      var _ = submission.attempt().getOutcomeDecision().thenRun(permit::release);
      return submission;
    } catch (RuntimeException | Error failure) {
      permit.release();
      throw failure;
    }
  }

  private Submission startSubmission(
      QueryRequest request,
      Instant now,
      boolean isStored,
      @Nullable String idempotencyKey,
      CancellationToken cancellation) {
    QueryWork work =
        groups.assignWork(
            request,
            now,
            isStored,
            cancellation,
            () -> admitWork(request, now, isStored, cancellation));
    try {
      var space = PauseReservation.reserveSpace(work, isStored, services.worker());
      try {
        Submission submission = saveSubmission(work, now, isStored, idempotencyKey);
        var _ = submission.attempt().getOutcomeDecision().thenRun(space::release);
        return submission;
      } catch (RuntimeException | Error failure) {
        space.release();
        throw failure;
      }
    } catch (RuntimeException | Error failure) {
      work.close(QueryWork.Ending.DISCARDED);
      throw failure;
    }
  }

  /** Plans and admits the work of a new group. */
  private QueryGroup.Work admitWork(
      QueryRequest request, Instant now, boolean isStored, CancellationToken cancellation) {
    long shape = hashShape(request);
    PartitionSelection selection = PartitionSelection.create(request);
    boolean mayDefer = request.options().allowsLearning();
    SlowStart.Permit permit = null;
    try (var preadmission = preadmitQuery(request, selection.extendShape(shape), cancellation)) {
      if (mayDefer && preadmission.isAdmitted()) {
        permit = slowStart.requestPermitBehindQueue(shape).orElse(null);
      }
      if (permit == null) {
        PlannedQuery query = planSubmission(request, now, preadmission, cancellation);
        if (mayDefer) {
          permit = slowStart.requestPermit(query.plan(), () -> shape).orElse(null);
        }
        if (permit == null || permit.getGrant().isDone()) {
          return admitPlan(preadmission, query, selection, isStored, permit);
        }
        admitUnmeasuredPlan(preadmission, query, selection, isStored);
      }
      awaitPermit(permit, request, cancellation);
      checkAvailability(request, isStored);
      permit.endSlowStartIfWaiting();
      return admitPlan(
          preadmission,
          planSubmission(request, now, preadmission, cancellation),
          selection,
          isStored,
          permit);
    } catch (RuntimeException | Error failure) {
      if (permit != null) {
        permit.release(/* hasSucceeded= */ false);
      }
      throw failure;
    }
  }

  private static long hashShape(QueryRequest request) {
    try {
      return Fingerprints.hashRelation(request.query().relation());
    } catch (StackOverflowError _) {
      // Planning has a larger stack than this thread.
      return request.query().sql().hashCode();
    }
  }

  /** The first plans of a shape decide on the rest of its burst, which waits for them. */
  private AdmissionController.Preadmission preadmitQuery(
      QueryRequest request, long shape, CancellationToken cancellation) {
    AdmissionController admission = services.admission();
    boolean mayWait = true;
    while (true) {
      AdmissionController.Preadmission preadmission;
      try {
        preadmission = admission.preadmitQuery(request.user(), shape, request.receivedNanos());
      } catch (QueryException failure) {
        throw countRefusal(failure);
      }
      Optional<CompletableFuture<Boolean>> pendingPlan = preadmission.findPendingPlan();
      if (pendingPlan.isEmpty() || !mayWait) {
        return preadmission;
      }
      mayWait =
          admission.runWait(
              request.user(),
              () ->
                  awaitUntilAge(
                      pendingPlan.get(), PENDING_PLAN_TIMEOUT_MILLIS, request, cancellation));
    }
  }

  private static void admitUnmeasuredPlan(
      AdmissionController.Preadmission preadmission,
      PlannedQuery query,
      PartitionSelection selection,
      boolean isStored) {
    try {
      preadmission.admitUnmeasuredPlan(
          query.plan(),
          query.prediction().seconds(),
          isStored,
          selection.explainsPlan(query.plan()));
    } catch (QueryException failure) {
      throw countRefusal(failure);
    }
  }

  private QueryGroup.Work admitPlan(
      AdmissionController.Preadmission preadmission,
      PlannedQuery query,
      PartitionSelection selection,
      boolean isStored,
      SlowStart.@Nullable Permit permit) {
    checkEstimate(query, isStored);
    try {
      Reservation reservation =
          preadmission.admitPlan(
              query.plan(),
              query.prediction().seconds(),
              isStored,
              selection.explainsPlan(query.plan()));
      return new QueryGroup.Work(query, reservation, AdoptableStages.NONE, 0, permit);
    } catch (QueryException failure) {
      throw countRefusal(failure);
    }
  }

  /** Waits for at most half of {@code max_queue_ms}. */
  private void awaitPermit(
      SlowStart.Permit permit, QueryRequest request, CancellationToken cancellation) {
    long ageMillis =
        Math.min(SlowStart.MAX_WAIT_MILLIS, services.config().get().limits().maxQueueMs() / 2);
    services.telemetry().addDeferredQueries(1);
    try {
      var _ =
          services
              .admission()
              .runWait(
                  request.user(),
                  () -> awaitUntilAge(permit.getGrant(), ageMillis, request, cancellation));
    } finally {
      services.telemetry().addDeferredQueries(-1);
    }
  }

  /**
   * Returns false if {@code request} reaches {@code ageMillis} or its timeout before the signal.
   */
  private static boolean awaitUntilAge(
      CompletableFuture<Boolean> signal,
      long ageMillis,
      QueryRequest request,
      CancellationToken cancellation) {
    long timeoutMillis =
        request.timeoutMillis() > 0 ? Math.min(ageMillis, request.timeoutMillis()) : ageMillis;
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.receivedNanos());
    return cancellation.await(
        signal.completeOnTimeout(false, timeoutMillis - elapsedMillis, TimeUnit.MILLISECONDS));
  }

  /** A SQL client cannot move a statement that it sent before a shutdown to another node. */
  private void checkAvailability(QueryRequest request, boolean isStored) {
    services.membership().awaitReconnection();
    while (System.nanoTime() - creationNanos < JOIN_TIMEOUT.toNanos()
        && findOutageReason().isPresent()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(25));
    }
    boolean precedesStop =
        !isStored && services.membership().hasStopBegunAfter(request.receivedNanos());
    Optional<String> unavailability =
        precedesStop ? findOutageReason() : findUnavailabilityReason();
    unavailability.ifPresent(reason -> {
      throw countRefusal(
          new QueryException(
              QueryError.ofRefusal(SqlState.CANNOT_CONNECT_NOW, reason, UNAVAILABLE_RETRY_MILLIS)));
    });
  }

  private PlannedQuery planSubmission(
      QueryRequest request,
      Instant now,
      AdmissionController.Preadmission preadmission,
      CancellationToken cancellation) {
    try {
      return PlannedQuery.planWhenReachable(() ->
          services
              .admission()
              .runPlanning(
                  request.user(),
                  () ->
                      preadmission.isAdmitted()
                          ? PlannedQuery.planAdmittedQuery(request, now, services, cancellation)
                          : PlannedQuery.planQuery(request, now, services, cancellation)));
    } catch (QueryException failure) {
      throw countRefusal(failure);
    }
  }

  private Submission saveSubmission(
      QueryWork work, Instant now, boolean isStored, @Nullable String idempotencyKey) {
    QueryRequest request = work.getRequest();
    List<PinnedTable> pinnedTables;
    try {
      pinnedTables = isStored ? services.catalogService().pinTables(request.query()) : List.of();
    } catch (QueryException failure) {
      throw countRefusal(failure);
    }
    QueryEstimate estimate = estimateWork(work, isStored);

    QueryReport report =
        new QueryReport(
            QueryIds.createId(now),
            request.user(),
            request.query().sql(),
            now.toEpochMilli(),
            QueryState.RUNNING,
            services.membership().getLocalNode(),
            1,
            toMillis(estimate.seconds()),
            toMillis(estimate.p90Seconds()),
            null,
            0,
            null,
            List.of(),
            List.of(),
            List.of(),
            0,
            request.origin().skippedSources(),
            null,
            request.submitter().access());
    try {
      request.submitter().auditor().accept(report.id());
    } catch (QueryException refusal) {
      throw countRefusal(refusal);
    }
    var saved =
        new SavedQuery(
            report,
            request.settings(),
            isStored,
            idempotencyKey,
            List.of(),
            isStored ? request.origin().parameterValues() : List.of(),
            request.timeoutMillis());
    FinishingMark mark =
        isStored || mayLoseLog()
            ? FinishingMark.REVOKED
            : FinishingWindow.getInitialMark(report.estimatedMs());
    long saveStartNanos = System.nanoTime();
    CompletableFuture<SavedQuery> save =
        services
            .queryLog()
            .saveQuery(
                isStored
                    ? saved.withOrigin(request.origin(), pinnedTables)
                    : saved.withFinishingMark(mark));
    var _ =
        save.thenRun(
            () -> services.telemetry().recordCommit((System.nanoTime() - saveStartNanos) / 1e9));
    QueryAttempt attempt = startAttempt(report, isStored, mark, work);
    switch (work) {
      case GroupMember member when member.isFirst() -> calibrateEstimate(estimate, attempt, member);
      case GroupMember _ -> QueryMetrics.recordSharedQuery();
      case CacheHit _ -> QueryMetrics.recordCacheHit();
    }
    return new Submission(attempt, save);
  }

  /** The calibration counts executions, so only the first member of each is a sample. */
  private void calibrateEstimate(QueryEstimate estimate, QueryAttempt attempt, GroupMember member) {
    services.telemetry().recordStart(estimate);
    var _ =
        attempt
            .getPublication()
            .thenAccept(report -> {
              if (report.state() == QueryState.SUCCEEDED
                  && report.actualMs() != null
                  && !attempt.hasClientPaused()
                  && member.getRequest().options().allowsLearning()) {
                services
                    .telemetry()
                    .recordQuery(estimate, report.actualMs() / 1e3 + member.getEarlyStartSeconds());
              }
            });
  }

  /** A cancellation during the takeover's planning has found no attempt, and is only in the log. */
  private QueryAttempt startTakeover(
      QueryReport report, PlannedQuery query, Reservation reservation, AdoptableStages adoptable) {
    GroupMember member =
        groups.rejoinGroup(
            new QueryGroup.Work(query, reservation, adoptable, report.attempt() - 1, null),
            Instant.ofEpochMilli(report.submittedEpochMs()),
            /* runsAlone= */ false);
    QueryAttempt attempt = startAttempt(report, true, FinishingMark.ABSENT, member);
    supersessionMonitor.startCheck(attempt);
    return attempt;
  }

  private QueryAttempt startAttempt(
      QueryReport savedReport, boolean isStored, FinishingMark savedMark, QueryWork work) {
    QueryAttempt attempt =
        new QueryAttempt(savedReport, isStored, savedMark, work, services, groups, requestBuilder);
    directory.addAttempt(attempt);
    if (mayLoseLog()) {
      attempt.revokeFinishingMark();
    }
    try {
      attempt.start();
    } catch (RuntimeException | Error failure) {
      attempt.fail(QueryError.fromThrowable(failure));
    }
    return attempt;
  }

  /** Returns whether a drain may keep this node from committing the outcome of a query. */
  private boolean mayLoseLog() {
    return services.membership().findDrainReason().isPresent()
        || services.queryLog().isQuorumDraining();
  }

  /** Stops the attempt if the log refuses it, or already holds its idempotency key. */
  private SavedQuery awaitSave(Submission submission, CancellationToken cancellation) {
    QueryAttempt attempt = submission.attempt();
    try {
      SavedQuery saved = cancellation.await(submission.save());
      if (!saved.report().id().equals(attempt.getSavedReport().id())) {
        attempt.discard(QueryAttempt.CANCELLED);
      }
      return saved;
    } catch (QueryException refusal) {
      cancellation.throwIfCancelled();
      attempt.discard(QueryAttempt.CANCELLED);
      QueryMetrics.recordRefusal(refusal.getError());
      throw refusal;
    }
  }

  private void checkEstimate(PlannedQuery query, boolean isStored) {
    long maxMillis = services.config().get().limits().maxEstimateMs();
    long estimatedMillis =
        maxMillis == 0 ? 0 : toMillis(estimateQuery(query, isStored, 0, 0).seconds());
    if (estimatedMillis > maxMillis) {
      var refusal =
          QueryError.of(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the query is estimated at %d ms, above limits.max_estimate_ms of %d; EXPLAIN shows its plan"
                  .formatted(estimatedMillis, maxMillis));
      QueryMetrics.recordRefusal(refusal);
      throw new QueryException(refusal);
    }
  }

  private QueryEstimate estimateWork(QueryWork work, boolean isStored) {
    return switch (work) {
      case GroupMember member ->
          estimateQuery(
              member.getQuery(),
              isStored,
              member.getLinkWaitSeconds(),
              member.getStartDelaySeconds());
      case CacheHit hit ->
          services
              .telemetry()
              .estimateQuery(
                  DeliveryTime.predictCacheHit(hit, isStored, services),
                  (System.nanoTime() - hit.request().receivedNanos()) / 1e9,
                  isStored);
    };
  }

  private QueryEstimate estimateQuery(
      PlannedQuery query, boolean isStored, double linkWaitSeconds, double startDelaySeconds) {
    return services
        .telemetry()
        .estimateQuery(
            DeliveryTime.extendPrediction(query, isStored, linkWaitSeconds, services),
            (System.nanoTime() - query.request().receivedNanos()) / 1e9 + startDelaySeconds,
            isStored);
  }

  private static long toMillis(double seconds) {
    return Math.max(1, Math.round(seconds * 1e3));
  }
}
