package io.crosswind.server.admission;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.concurrent.QueryThreads;
import io.crosswind.server.telemetry.Telemetry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** The work that one admitted query has charged. Every method is a no-op after {@link #close}. */
public final class Reservation implements AutoCloseable {
  /** What the reservations of one node share. */
  record Services(
      Telemetry telemetry, QueryQueue queue, QueryCounts counts, DoubleSupplier maxQueueSeconds) {}

  /** The waits that admission has predicted: until the start, and then at the slowest link. */
  record Waits(double startSeconds, double linkSeconds) {
    static final Waits NONE = new Waits(0, 0);
  }

  private final Services services;
  private final String user;
  private final Waits waits;
  private final CompletableFuture<Boolean> start = new CompletableFuture<>();
  private final Map<Long, Telemetry.StageReservation> stageReservations = new HashMap<>();
  private final Set<Long> releasedStageIds = new HashSet<>();

  /** Null while the query has no charge. */
  private @Nullable Ticket ticket;

  private @Nullable Plan plan;

  /** The unfinished demands at the resources that have a charge. */
  private List<Demand> demands = List.of();

  private boolean isStored;
  private boolean isClosed;
  private boolean isRunning;

  Reservation(Services services, String user, Waits waits) {
    this.services = services;
    this.user = user;
    this.waits = waits;
    services.counts().addQuery(user);
  }

  static QueryDemand createDemand(Plan plan, boolean isStored, Services services) {
    ClusterCostModel model = services.telemetry().getCostModel();
    List<Demand> demands = Demand.listDemands(plan, model);
    demands.addAll(
        Demand.listDeliveryDemands(Demand.estimateResultByteCount(plan), isStored, model));
    return QueryDemand.create(demands, model, services.maxQueueSeconds().getAsDouble());
  }

  /**
   * Queues {@code demand}, or charges it at once unless {@code mayWait}. {@code firstPlan} is null
   * if the query runs no stage of its own.
   */
  void submitDemand(
      @Nullable Plan firstPlan, boolean newIsStored, QueryDemand demand, boolean mayWait) {
    Ticket added = null;
    if (!demand.charges().isEmpty()) {
      added =
          mayWait && !demand.isCheap()
              ? services.queue().addWaitingQuery(user, demand, waits.startSeconds())
              : services.queue().addStartedQuery(user, demand, /* isReader= */ firstPlan == null);
    }
    synchronized (this) {
      ticket = added;
      plan = firstPlan;
      isStored = newIsStored;
      demands = listChargedDemands(demand);
    }
    if (added == null || added.start.isDone()) {
      startQuery();
    } else {
      // The thread that frees the capacity holds the monitors of its own query.
      var _ =
          added.start.thenRun(
              () -> QueryThreads.startThread(this::startQuery, start::completeExceptionally));
    }
  }

  /** Completes when the query may dispatch its stages. */
  public CompletableFuture<Boolean> getStart() {
    return start;
  }

  /** Returns the time from the admission until {@link #getStart} that was predicted. */
  public double getStartWaitSeconds() {
    return waits.startSeconds();
  }

  /** Returns the longest wait at a link after the start that admission has predicted. */
  public double getLinkWaitSeconds() {
    return waits.linkSeconds();
  }

  /** Charges the stages that {@code newPlan} adds, and releases those that it drops. */
  @SuppressWarnings("ReferenceEquality") // Comparing the stages would cost more than charging them.
  public synchronized void updatePlan(Plan newPlan) {
    if (isClosed || newPlan == plan) {
      return;
    }
    plan = newPlan;
    reserveStages(newPlan);
    demands = createDemand(newPlan, isStored, services).demands();
    updateCharges(/* isProgress= */ false);
  }

  /** Releases a stage that has ended. */
  public synchronized void releaseStage(long stageId) {
    if (isClosed || !releasedStageIds.add(stageId)) {
      return;
    }
    Optional.ofNullable(stageReservations.remove(stageId))
        .ifPresent(Telemetry.StageReservation::release);
    updateRunningState();
    if (demands.stream().anyMatch(demand -> demand.stageId() == stageId)) {
      updateCharges(/* isProgress= */ true);
    }
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      stageReservations.values().forEach(Telemetry.StageReservation::release);
      stageReservations.clear();
      updateRunningState();
      if (ticket != null) {
        services.queue().removeQuery(ticket);
      }
      services.counts().removeQuery(user);
    }
  }

  private void startQuery() {
    synchronized (this) {
      if (!isClosed && plan != null) {
        reserveStages(plan);
      }
    }
    start.complete(true);
  }

  private void reserveStages(Plan newPlan) {
    Set<Long> droppedIds = new HashSet<>(stageReservations.keySet());
    for (Stage stage : newPlan.stages()) {
      droppedIds.remove(stage.id());
      if (!releasedStageIds.contains(stage.id())) {
        stageReservations.computeIfAbsent(
            stage.id(), _ -> services.telemetry().reserveStage(stage));
      }
    }
    droppedIds.forEach(id -> requireNonNull(stageReservations.remove(id)).release());
    updateRunningState();
  }

  private void updateCharges(boolean isProgress) {
    QueryDemand remaining =
        QueryDemand.create(
            demands.stream()
                .filter(demand -> !releasedStageIds.contains(demand.stageId()))
                .toList(),
            services.telemetry().getCostModel(),
            services.maxQueueSeconds().getAsDouble());
    demands = listChargedDemands(remaining);
    if (ticket != null) {
      services.queue().updateDemand(ticket, remaining, isProgress);
    } else if (!demands.isEmpty()) {
      ticket = services.queue().addStartedQuery(user, remaining, /* isReader= */ false);
    }
  }

  private static List<Demand> listChargedDemands(QueryDemand demand) {
    return demand.demands().stream()
        .filter(each -> demand.charges().containsKey(each.resource()))
        .toList();
  }

  private void updateRunningState() {
    if (isRunning == stageReservations.isEmpty()) {
      isRunning = !isRunning;
      services.counts().addRunningQueries(isRunning ? 1 : -1);
    }
  }
}
