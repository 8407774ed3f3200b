package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.FormRace;
import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.Race;
import io.crosswind.planner.adaptive.SwitchKind;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.search.PlanSpace;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Race} beside the current plan until one of the two has won. Each plan reads one
 * snapshot of the source, and the result comes from one plan. Not thread-safe.
 */
final class HedgeRace {
  private final PlanSpace planSpace;
  private final StageGraph graph;
  private final RunningPlan runningPlan;
  private final CoordinatorServices services;
  private @Nullable Race hedge;
  private List<StageEntry> addedEntries = List.of();
  private double startMillis;

  HedgeRace(
      PlanSpace planSpace,
      StageGraph graph,
      RunningPlan runningPlan,
      CoordinatorServices services) {
    this.planSpace = planSpace;
    this.graph = graph;
    this.runningPlan = runningPlan;
    this.services = services;
  }

  boolean isRunning() {
    return hedge != null;
  }

  /** Starts a hedge unless the result or the budget forbids it, and returns whether it did. */
  boolean tryStart(Race found) {
    if (!runningPlan.allowsMove(found.rival())
        || !services.hedgeBudget().tryChargeRace(found, runningPlan.getElapsedMillis() / 1e3)) {
      return false;
    }
    hedge = found;

    startMillis = runningPlan.getElapsedMillis();
    addedEntries = graph.addHedge(found.rival(), found.prediction());
    runningPlan.dispatchStages();
    return true;
  }

  /** Returns the switch to the hedge if it has won, and cancels it if it has lost. */
  Optional<PlanSwitch> findWinner() {
    Race current = Objects.requireNonNull(hedge);
    Plan plan = current.rival();
    CostModel costModel = services.telemetry().getCostModel();
    ExecutionProgress progress = graph.getProgress(System.nanoTime());
    Race.Outcome outcome =
        current.listAwaitedSites().stream().anyMatch(graph::isSiteAwaited)
                && runningPlan.allowsMove(plan)
                && addedEntries.stream().allMatch(graph::isLive)
            ? current.judgeRace(progress, costModel)
            : Race.Outcome.LOST;
    if (outcome == Race.Outcome.LOST) {
      cancel();
      runningPlan.dispatchStages();
    }
    if (outcome != Race.Outcome.WON) {
      return Optional.empty();
    }
    hedge = null;
    services.hedgeBudget().refundRace(current, 0);
    if (current instanceof FormRace race) {
      planSpace.recordRace(
          race.overrun().stage(), race.measureOverrunFactor(progress, costModel), plan);
    }
    Prediction prediction = costModel.predictPlan(plan, progress);
    double remainingSeconds = costModel.predictPlan(current.running(), progress).seconds();
    return Optional.of(
        new PlanSwitch(
            SwitchKind.HEDGE,
            plan,
            prediction,
            describeOutcome(current, "won"),
            Math.max(0, remainingSeconds - prediction.seconds())));
  }

  /** Ends a running race as lost. The next dispatch cancels the hedge's stages. */
  void cancel() {
    Race current = hedge;
    if (current == null) {
      return;
    }
    hedge = null;
    graph.removeHedge();
    double wastedSeconds =
        addedEntries.stream()
            .filter(entry -> entry.stage.site() instanceof Site.Server)
            .mapToDouble(entry -> entry.getProgress(System.nanoTime()).attainedSeconds())
            .sum();
    services.hedgeBudget().refundRace(current, wastedSeconds);
    runningPlan.recordSwitch(
        SwitchKind.HEDGE,
        describeOutcome(current, "lost"),
        graph.listPlanStageNumbers(),
        addedEntries.stream().map(entry -> entry.number).toList(),
        0);
  }

  private String describeOutcome(Race ended, String outcome) {
    return String.format(
        Locale.ROOT, "%s from %.0f ms, which %s", ended.reason(), startMillis, outcome);
  }
}
