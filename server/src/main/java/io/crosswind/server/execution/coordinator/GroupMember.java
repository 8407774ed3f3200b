package io.crosswind.server.execution.coordinator;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.execution.worker.DeliveryBudget;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.SnapshotReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One query's view of its {@link QueryGroup}. Nothing that it does stops the execution while
 * another member reads. Thread-safe.
 */
final class GroupMember implements QueryWork {
  private final QueryGroup group;
  private final QueryRequest request;
  private final CoordinatorServices services;

  /** Counts this query at admission. Null for the first member, which the group's one counts. */
  private volatile @Nullable Reservation reservation;

  private final DeliveryBudget.Account deliveryAccount;
  private volatile @Nullable CompletableFuture<?> lastReports;
  private volatile boolean hasConfirmedProofs;
  private boolean isClosed;

  GroupMember(
      QueryGroup group,
      QueryRequest request,
      @Nullable Reservation reservation,
      CoordinatorServices services) {
    this.group = group;
    this.request = request;
    this.reservation = reservation;
    this.services = services;
    deliveryAccount = services.worker().getDeliveryBudget().openAccount(request.user());
  }

  QueryGroup getGroup() {
    return group;
  }

  @Override
  public QueryRequest getRequest() {
    return request;
  }

  @Override
  public void requestStart(Assignment.QueryContext context, RetryBudget retryBudget) {
    group.requestStart(context, retryBudget);
  }

  boolean isFirst() {
    return reservation == null;
  }

  /** Charges what this further member decodes, sends and stores, or throws a refusal. */
  void admitDelivery(boolean isStored) {
    Reservation count = requireNonNull(reservation);
    try {
      reservation = services.admission().admitReader(request.user(), getQuery().plan(), isStored);
    } catch (QueryException failure) {
      throw Coordinator.countRefusal(failure);
    }
    count.close();
  }

  /** Returns the longest wait at a link after the start that admission has predicted. */
  double getLinkWaitSeconds() {
    Reservation own = reservation;
    return Math.max(
        group.getWork().join().reservation().getLinkWaitSeconds(),
        own == null ? 0 : own.getLinkWaitSeconds());
  }

  /** Returns the group's plan with this member's request. */
  PlannedQuery getQuery() {
    PlannedQuery shared = group.getWork().join().query();
    return new PlannedQuery(
        request, shared.planSpace(), shared.random(), shared.plan(), shared.prediction());
  }

  /** Returns the time until the scheduled start. */
  double getStartDelaySeconds() {
    return Math.max(0, (group.getScheduledNanos() - System.nanoTime()) / 1e9);
  }

  /**
   * Returns how much earlier than scheduled the group has started; negative if it queued longer.
   */
  double getEarlyStartSeconds() {
    double seconds =
        group
            .findRun()
            .map(run -> (group.getScheduledNanos() - run.startNanos()) / 1e9)
            .orElse(0.0);
    return group.getWork().join().reservation().getStartWaitSeconds() > 0
        ? seconds
        : Math.max(0, seconds);
  }

  @Override
  public double getWorkShare() {
    return 1.0 / group.findRun().map(QueryGroup.Run::memberCount).orElse(1);
  }

  @Override
  public List<SnapshotReport> awaitProofs(CancellationToken cancellation) {
    QueryGroup.Run run = cancellation.await(group.getRun());
    List<SnapshotReport> unconfirmed =
        run.confirmation().awaitResponses(request, run.execution(), services, cancellation);
    hasConfirmedProofs = unconfirmed.isEmpty();
    return unconfirmed;
  }

  @Override
  public BatchSource openResult(boolean isPrinted, CancellationToken cancellation) {
    QueryGroup.Run run = cancellation.await(group.getRun());
    return new ResultReader(
        run.execution(),
        services.worker(),
        isPrinted,
        run.memberCount() == 1,
        cancellation,
        morsels -> {
          if (hasConfirmedProofs && request.submitter().maxStalenessMillis() > 0) {
            group.cacheResult(morsels);
          }
        },
        deliveryAccount);
  }

  @Override
  public boolean isChargedToOtherUser() {
    return group.findRun().filter(run -> !run.chargedUser().equals(request.user())).isPresent();
  }

  @Override
  public boolean isRetryBudgetExhausted() {
    return group.findRun().filter(run -> run.retryBudget().isExhausted()).isPresent();
  }

  @Override
  public Optional<String> findChangedSource() {
    return group
        .findRun()
        .flatMap(
            run -> run.execution().findChangedSource().or(run.confirmation()::findChangedSource));
  }

  @Override
  public ExecutionSummary summarize() {
    return group
        .findRun()
        .map(run -> run.execution().summarize(request.receivedNanos(), lastReports != null))
        .orElse(ExecutionSummary.EMPTY);
  }

  @Override
  public ExecutionProgress getProgress() {
    return group
        .findRun()
        .map(run -> run.execution().getProgress())
        .orElse(ExecutionProgress.NOT_STARTED);
  }

  @Override
  public Map<String, Long> mapSnapshotNanos() {
    return group.findRun().map(run -> run.execution().mapSnapshotNanos()).orElse(Map.of());
  }

  @Override
  public int getPassCount() {
    return group.getWork().join().query().request().options().passCount();
  }

  @Override
  public OptionalInt findCorrectedPassCount() {
    return group
        .findRun()
        .map(run -> run.execution().findCorrectedPassCount())
        .orElse(OptionalInt.empty());
  }

  @Override
  public double predictRemainingSeconds() {
    Prediction prediction = group.getWork().join().query().prediction();
    return group
        .findRun()
        .map(run -> run.execution().predictRemainingSeconds())
        .orElseGet(() -> getStartDelaySeconds() + prediction.seconds());
  }

  @Override
  public synchronized CompletableFuture<?> stopReading(@Nullable QueryError error) {
    CompletableFuture<?> reports = lastReports;
    if (reports == null) {
      deliveryAccount.close();
      reports = group.removeReader(error);
      lastReports = reports;
    }
    return reports;
  }

  @Override
  public void abandon() {
    group.findRun().ifPresent(run -> run.execution().abandonIfStored());
  }

  @Override
  public synchronized void close(Ending ending) {
    if (!isClosed) {
      isClosed = true;
      var _ = stopReading(ending == Ending.SUCCEEDED ? null : QueryAttempt.CANCELLED);
      if (reservation != null) {
        reservation.close();
      }
      group.removeMember(ending);
    }
  }
}
