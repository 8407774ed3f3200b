package io.crosswind.server.admission;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.telemetry.Telemetry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The work that one admitted query has charged. Every method is a no-op after {@link #close}. */
public final class Reservation implements AutoCloseable {
  private final Telemetry telemetry;
  private final UserUsageTracker usageTracker;
  private final String user;
  private final boolean isStored;
  private final double linkWaitSeconds;

  private final Map<Long, List<Demand>> demandsByStage = new HashMap<>();
  private final Map<Long, Telemetry.StageReservation> stageReservations = new HashMap<>();
  private final Set<Long> releasedStageIds = new HashSet<>();
  private boolean isClosed;
  private boolean isRunning;
  private boolean isTimed;

  Reservation(
      Telemetry telemetry,
      UserUsageTracker usageTracker,
      String user,
      boolean isStored,
      double linkWaitSeconds) {
    this.linkWaitSeconds = linkWaitSeconds;
    this.isStored = isStored;

    this.telemetry = telemetry;
    this.usageTracker = usageTracker;
    this.user = user;

    usageTracker.addQueries(user, 1);
  }

  /** Returns the longest wait at a link that admission has predicted. */
  public double getLinkWaitSeconds() {
    return linkWaitSeconds;
  }

  /** Charges the stages that {@code plan} adds, and releases those that it drops. */
  public synchronized void updatePlan(Plan plan) {
    if (isClosed) {
      return;
    }
    isTimed = WaitPredictor.isWaitSample(plan);
    ClusterCostModel model = telemetry.getCostModel();
    Map<Long, List<Demand>> planned =
        Stream.concat(
                Demand.listDemands(plan, model).stream(),
                isStored ? Demand.findCopyDemand(plan, model).stream() : Stream.empty())
            .filter(demand -> !releasedStageIds.contains(demand.stageId()))
            .collect(Collectors.groupingBy(Demand::stageId));
    for (long stageId : List.copyOf(demandsByStage.keySet())) {
      if (stageId == Demand.RESULT_ID || !planned.containsKey(stageId)) {
        removeCharge(stageId);
      }
    }
    for (Stage stage : plan.stages()) {
      if (planned.containsKey(stage.id())) {
        stageReservations.computeIfAbsent(stage.id(), _ -> telemetry.reserveStage(stage));
      }
    }
    planned.forEach((stageId, demands) -> {
      if (demandsByStage.putIfAbsent(stageId, demands) == null) {
        demands.forEach(demand -> usageTracker.addDemand(user, demand));
      }
    });
    updateRunningState();
  }

  /** Releases a stage that has ended. */
  public synchronized void releaseStage(long stageId) {
    releasedStageIds.add(stageId);
    removeCharge(stageId);
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      List.copyOf(demandsByStage.keySet()).forEach(this::removeCharge);
      usageTracker.addQueries(user, -1);
    }
  }

  private void removeCharge(long stageId) {
    Optional.ofNullable(stageReservations.remove(stageId))
        .ifPresent(Telemetry.StageReservation::release);
    demandsByStage
        .getOrDefault(stageId, List.of())
        .forEach(demand -> usageTracker.removeDemand(user, demand));
    demandsByStage.remove(stageId);
    updateRunningState();
  }

  private void updateRunningState() {
    if (isRunning == stageReservations.isEmpty()) {
      isRunning = !isRunning;
      if (isRunning) {
        usageTracker.addRunningQuery(this, isTimed);
      } else {
        usageTracker.removeRunningQuery(this);
      }
    }
  }
}
