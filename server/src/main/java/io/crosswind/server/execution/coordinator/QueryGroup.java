package io.crosswind.server.execution.coordinator;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.request.ForcedMechanism;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.SnapshotReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One plan, reservation and execution for one or more equal queries. Thread-safe.
 *
 * <p>The group accepts members only until it starts, so every snapshot and every confirmation of a
 * proof is later than every member's submission, unless all members allow a stale proof. It starts
 * at once unless equal groups are running, or admission queues it. Each member reads the
 * execution's spools at its own pace, and the last one releases them.
 */
final class QueryGroup {
  /**
   * Behind one running group, the next starts this fraction of the predicted time after it. Each
   * further running group doubles the fraction, so that about four run at once under any load.
   */
  private static final double MIN_INTERVAL_FRACTION = 1.0 / 16;

  /** Admission charges the members' time, but not the heap in which they decode and send. */
  private static final double MAX_DELIVERED_BYTE_COUNT = 256 << 20;

  /** A shared result is kept whole, whereas a single reader's rows can be dropped once read. */
  private static final double MAX_RESULT_FRACTION_OF_SPACE = 0.5;

  /** An admitted plan. */
  record Work(
      PlannedQuery query,
      Reservation reservation,
      AdoptableStages adoptable,
      int takeoverCount,
      SlowStart.@Nullable Permit permit) {}

  /** Stores a result in the cache; see {@link ResultCache#addEntry}. */
  interface CacheWriter {
    void writeResult(List<Batch> batches, List<SnapshotReport> snapshots, long currentNanos);
  }

  /** The started work. Its memory and spill space are charged to {@code chargedUser}. */
  record Run(
      Execution execution,
      ProofConfirmation confirmation,
      RetryBudget retryBudget,
      int memberCount,
      long startNanos,
      String chargedUser) {}

  private final CoordinatorServices services;
  private final ReportRouter reportRouter;
  private final String user;
  private final GroupMember firstMember;
  private final CompletableFuture<Work> work = new CompletableFuture<>();
  private final CompletableFuture<Run> run = new CompletableFuture<>();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private final AtomicReference<@Nullable CacheWriter> cacheWriter;
  private List<QueryGroup> predecessors;
  private volatile long scheduledNanos = System.nanoTime();

  /** When the interval behind the predecessors ends. */
  private volatile long intervalEndNanos = scheduledNanos;

  private double maxMemberCount = Double.POSITIVE_INFINITY;
  private long timeoutMillis;

  /** When the last of the members times out. */
  private long deadlineNanos;

  /** When the last member joined, which is after the submission of each. */
  private long lastJoinNanos = System.nanoTime();

  private long maxStalenessMillis;
  private int joinedCount = 1;
  private int readerCount = 1;
  private int openCount = 1;
  private boolean isScheduled;
  private volatile boolean isSealed;
  private volatile boolean isShareable;
  private boolean hasOutcome;
  private boolean hasSucceeded;

  /**
   * {@code predecessors} are the unfinished groups of equal queries. {@code cacheWriter} is null if
   * the result cannot be shared.
   */
  QueryGroup(
      QueryRequest request,
      List<QueryGroup> predecessors,
      @Nullable CacheWriter cacheWriter,
      CoordinatorServices services,
      ReportRouter reportRouter) {
    this.predecessors = predecessors;
    this.cacheWriter = new AtomicReference<>(cacheWriter);
    this.services = services;
    this.reportRouter = reportRouter;
    user = request.user();
    timeoutMillis = QueryAttempt.limitTimeoutMillis(request.timeoutMillis(), services);
    deadlineNanos = computeDeadlineNanos(request, services);
    maxStalenessMillis = request.submitter().maxStalenessMillis();
    firstMember = new GroupMember(this, request, null, services);
  }

  GroupMember getFirstMember() {
    return firstMember;
  }

  /** Returns the first member's user, to whom the work is charged. */
  String getUser() {
    return user;
  }

  CompletableFuture<Work> getWork() {
    return work;
  }

  CompletableFuture<Run> getRun() {
    return run;
  }

  /** Completes once every stage has ended or no member reads any more. */
  CompletableFuture<?> getCompletion() {
    return completion;
  }

  /** Returns the predicted time of the start, which is known with the work. */
  long getScheduledNanos() {
    return scheduledNanos;
  }

  /** Once the work is planned, returns false if the members that waited for it must leave. */
  boolean isShareable() {
    return isShareable;
  }

  /** Returns empty if the group has started or is full, or lacks the work that is required. */
  Optional<GroupMember> tryAddMember(QueryRequest request, boolean requiresWork) {
    // A starting group holds its monitor while it dispatches.
    return isSealed ? Optional.empty() : tryAddMemberLocked(request, requiresWork);
  }

  private synchronized Optional<GroupMember> tryAddMemberLocked(
      QueryRequest request, boolean requiresWork) {
    if (isSealed || joinedCount + 1 > maxMemberCount || (requiresWork && !work.isDone())) {
      return Optional.empty();
    }
    lastJoinNanos = System.nanoTime();
    joinedCount++;
    readerCount++;
    openCount++;
    maxStalenessMillis = Math.min(maxStalenessMillis, request.submitter().maxStalenessMillis());
    timeoutMillis =
        Math.max(timeoutMillis, QueryAttempt.limitTimeoutMillis(request.timeoutMillis(), services));
    deadlineNanos += Math.max(0, computeDeadlineNanos(request, services) - deadlineNanos);
    return Optional.of(
        new GroupMember(this, request, services.admission().countQuery(request.user()), services));
  }

  /** Runs {@code planner} on this thread, and passes its result or failure to the other members. */
  void planWork(Supplier<Work> planner, CancellationToken cancellation) {
    Work planned;
    try {
      planned = planner.get();
    } catch (RuntimeException | Error failure) {
      synchronized (this) {
        isSealed = true;
      }
      completion.complete(true);
      work.completeExceptionally(
          cancellation.isCancelled() ? new QueryException(QueryAttempt.CANCELLED) : failure);
      throw failure;
    }
    double resultByteCount = DeliveryTime.predictResultBytes(planned.query().plan());
    CostModel costModel = services.telemetry().getCostModel();
    isShareable =
        resultByteCount
            <= MAX_RESULT_FRACTION_OF_SPACE
                * costModel.getSpoolByteCount(costModel.getCoordinatorNode());
    synchronized (this) {
      maxMemberCount = isShareable ? MAX_DELIVERED_BYTE_COUNT / Math.max(1, resultByteCount) : 1;
      predecessors = predecessors.stream().filter(group -> !group.completion.isDone()).toList();
      intervalEndNanos = computeStartNanos(planned.query());
      long nowNanos = System.nanoTime();
      scheduledNanos =
          nowNanos
              + Math.max(
                  intervalEndNanos - nowNanos,
                  (long) (1e9 * planned.reservation().getStartWaitSeconds()));
    }
    work.complete(planned);
  }

  /**
   * Starts the execution once its interval has ended and admission allows it. The first caller's
   * {@code context} names it at workers and sources.
   */
  void requestStart(Assignment.QueryContext context, RetryBudget retryBudget) {
    CompletableFuture<?>[] completions;
    synchronized (this) {
      if (isScheduled) {
        return;
      }
      isScheduled = true;
      completions =
          predecessors.stream().map(QueryGroup::getCompletion).toArray(CompletableFuture<?>[]::new);
      predecessors = List.of();
    }
    long delayNanos = intervalEndNanos - System.nanoTime();
    CompletableFuture<?> start = work.join().reservation().getStart();
    if (delayNanos > 0) {
      start =
          CompletableFuture.allOf(
              start,
              Timeouts.completeOnTimeout(
                  CompletableFuture.allOf(completions).thenApply(_ -> true),
                  false,
                  Duration.ofNanos(delayNanos)));
    }
    if (start.state() == Future.State.SUCCESS) {
      startExecution(context, retryBudget);
    } else {
      var _ =
          start
              .thenRunAsync(() -> startExecution(context, retryBudget), Thread::startVirtualThread)
              .exceptionally(failure -> {
                run.completeExceptionally(failure);
                return null;
              });
    }
  }

  /**
   * Removes a reader, and stops the execution after the last one, with {@code error} if that is not
   * null. The result completes once the reports on the stages have arrived or are late.
   */
  CompletableFuture<?> removeReader(@Nullable QueryError error) {
    boolean isLast;
    synchronized (this) {
      isLast = --readerCount == 0;
      isSealed |= isLast;
    }
    Execution execution = findRun().map(Run::execution).orElse(null);
    if (isLast) {
      completion.complete(true);
    }
    if (execution != null && error == null) {
      return isLast ? execution.finish() : execution.awaitPlanReports();
    }
    if (execution != null && isLast) {
      execution.fail(requireNonNull(error));
    }
    return CompletableFuture.completedFuture(true);
  }

  /** After the last member, releases the reservation and teaches the work model. */
  void removeMember(QueryWork.Ending ending) {
    boolean isLearned;
    boolean isSuccess;
    synchronized (this) {
      hasOutcome |= ending != QueryWork.Ending.DISCARDED;
      hasSucceeded |= ending == QueryWork.Ending.SUCCEEDED;
      if (--openCount > 0 || !work.isDone() || work.isCompletedExceptionally()) {
        return;
      }
      isLearned = hasOutcome;
      isSuccess = hasSucceeded;
    }
    work.join().reservation().close();
    SlowStart.Permit permit = work.join().permit();
    CompletableFuture<?> learning =
        findRun()
            .filter(_ -> isLearned)
            .map(Run::execution)
            .map(execution ->
                execution
                    .finish()
                    .thenRunAsync(
                        () -> execution.recordWork(/* isRequired= */ permit != null),
                        Thread::startVirtualThread))
            .orElseGet(() -> CompletableFuture.completedFuture(null));
    if (permit != null) {
      var _ = learning.whenComplete((_, _) -> permit.release(isSuccess));
    }
  }

  /** Stores the whole result, whose proofs are confirmed. Only the first call has an effect. */
  void cacheResult(List<Spool.Morsel> morsels) {
    CacheWriter writer = cacheWriter.getAndSet(null);
    if (writer == null) {
      return;
    }
    Run started = run.join();
    List<SnapshotReport> snapshots =
        started.execution().summarize(started.startNanos(), false).snapshots();
    long lagMillis =
        snapshots.stream().anyMatch(snapshot -> snapshot.replayLsn() != null)
            ? services.config().get().limits().maxReplicaLagMs()
            : 0;
    writer.writeResult(
        morsels.stream().map(morsel -> morsel.reader().get()).toList(),
        snapshots,
        started.startNanos()
            - Math.max(
                started.confirmation().proofs().getAgeNanos(),
                TimeUnit.MILLISECONDS.toNanos(lagMillis)));
  }

  Optional<Run> findRun() {
    return run.state() == Future.State.SUCCESS ? Optional.of(run.resultNow()) : Optional.empty();
  }

  private static long computeDeadlineNanos(QueryRequest request, CoordinatorServices services) {
    return request.receivedNanos()
        + TimeUnit.MILLISECONDS.toNanos(
            QueryAttempt.limitTimeoutMillis(request.timeoutMillis(), services));
  }

  private long computeStartNanos(PlannedQuery query) {
    long nowNanos = System.nanoTime();
    if (predecessors.isEmpty()) {
      return nowNanos;
    }
    double intervalNanos =
        1e9
            * Math.max(
                Math.scalb(
                    MIN_INTERVAL_FRACTION * query.prediction().seconds(), predecessors.size() - 1),
                estimateImposedSeconds(query.plan()));
    // Tests set the system property.
    intervalNanos =
        Math.max(intervalNanos, 1e6 * Integer.getInteger("crosswind.groupIntervalMillis", 0));
    if (query.request().options().isForced(ForcedMechanism.SHARING)) {
      intervalNanos = Double.POSITIVE_INFINITY;
    }
    long ageNanos = nowNanos - predecessors.getLast().intervalEndNanos;
    long maxDelayNanos =
        TimeUnit.MILLISECONDS.toNanos(services.config().get().limits().maxQueueMs()) / 2;
    return nowNanos
        + (long) Math.clamp(intervalNanos - (double) ageNanos, 0, (double) maxDelayNanos);
  }

  /**
   * Returns the delay that one more execution adds to this node's running ones, if they all use its
   * busiest site. Predictions show a burst's load only after it has queued.
   */
  private double estimateImposedSeconds(Plan plan) {
    Map<Site, Double> secondsBySite = new HashMap<>();
    plan.stages()
        .forEach(stage ->
            secondsBySite.merge(stage.site(), stage.work().expected().cpuSeconds(), Double::sum));
    return secondsBySite.values().stream().mapToDouble(Double::doubleValue).max().orElse(0)
        * services.admission().countRunningQueries();
  }

  /**
   * Holds the monitor, so that the last reader leaves either before or after the whole start. A
   * shared execution has a deadline and a retry budget of its own, which no single member can
   * spend.
   */
  private synchronized void startExecution(
      Assignment.QueryContext context, RetryBudget memberRetryBudget) {
    if (readerCount == 0) {
      return;
    }
    isSealed = true;
    Work planned = work.join();
    boolean isShared = joinedCount > 1;
    RetryBudget retryBudget =
        isShared
            ? new RetryBudget(System::nanoTime, services.queryLog()::hasQuorum)
            : memberRetryBudget;
    Execution execution = null;
    try {
      execution =
          new Execution(
              isShared ? context.toShared(timeoutMillis) : context,
              isShared ? planned.query().withDeadline(deadlineNanos) : planned.query(),
              planned.reservation(),
              retryBudget,
              services,
              reportRouter);
      long startNanos = System.nanoTime();
      execution.start(planned.adoptable(), planned.takeoverCount());
      var _ = execution.getPlanCompletion().thenRun(() -> completion.complete(true));
      run.complete(
          new Run(
              execution,
              ProofConfirmation.start(
                  planned.query().request().query(), lastJoinNanos, maxStalenessMillis, services),
              retryBudget,
              isShareable ? readerCount : 1,
              startNanos,
              context.user()));
    } catch (RuntimeException | Error failure) {
      if (execution != null) {
        execution.fail(QueryError.fromThrowable(failure));
      }
      run.completeExceptionally(failure);
    }
  }
}
