package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.Hedge;
import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.ServerMove;
import io.crosswind.planner.adaptive.SwitchKind;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Site;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs a hedge beside the current plan until the stages of one of the two servers have all
 * finished. Each plan reads one snapshot of the source, and the result comes from one plan. An
 * execution hedges at most once. Not thread-safe.
 */
final class HedgeRace {
  private final StageGraph graph;
  private final RunningPlan runningPlan;
  private final CoordinatorServices services;
  private @Nullable Hedge hedge;
  private List<StageEntry> addedEntries = List.of();
  private double startMillis;
  private boolean hasStarted;

  HedgeRace(StageGraph graph, RunningPlan runningPlan, CoordinatorServices services) {
    this.graph = graph;
    this.runningPlan = runningPlan;
    this.services = services;
  }

  boolean isRunning() {
    return hedge != null;
  }

  /** Starts a hedge if {@link Hedge#findHedge} finds one and the budget allows it. */
  void tryStart(boolean isOverdue, ExecutionProgress progress, CostModel costModel) {
    if (hasStarted) {
      return;
    }
    hedge =
        Hedge.findHedge(
                runningPlan.getPlan(), runningPlan::allowsMove, isOverdue, progress, costModel)
            .filter(found -> services.hedgeBudget().tryChargeWork(found.idleSeconds()))
            .orElse(null);
    if (hedge != null) {
      hasStarted = true;
      startMillis = runningPlan.getElapsedMillis();
      addedEntries = graph.addHedge(hedge.move().plan(), hedge.move().prediction());
      runningPlan.dispatchStages();
    }
  }

  /** Returns the switch to the hedge if it has won, and cancels it if it has lost. */
  Optional<PlanSwitch> findWinner() {
    Hedge current = Objects.requireNonNull(hedge);
    ServerMove move = current.move();
    if (!runningPlan.allowsMove(move.plan())
        || !addedEntries.stream().allMatch(graph::isLive)
        || addedEntries.stream()
            .anyMatch(entry -> current.isRefutedBy(entry.stage, entry.getReportedProgress()))
        || isFinishedAt(move.origin(), graph.listPlanStages())) {
      cancel();
      runningPlan.dispatchStages();
      return Optional.empty();
    }
    if (!isFinishedAt(move.target(), graph.listHedgeStages())) {
      return Optional.empty();
    }
    hedge = null;
    services.hedgeBudget().refundWork(current.idleSeconds());
    CostModel costModel = services.telemetry().getCostModel();
    ExecutionProgress progress = graph.getProgress(System.nanoTime());
    Prediction prediction = costModel.predictPlan(move.plan(), progress);
    double remainingSeconds = costModel.predictPlan(runningPlan.getPlan(), progress).seconds();
    return Optional.of(
        new PlanSwitch(
            SwitchKind.HEDGE,
            move.plan(),
            prediction,
            describeOutcome(current, "won"),
            Math.max(0, remainingSeconds - prediction.seconds())));
  }

  /** Ends a running race as lost. The next dispatch cancels the hedge's stages. */
  void cancel() {
    Hedge current = hedge;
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
    services.hedgeBudget().refundWork(current.idleSeconds() - wastedSeconds);
    runningPlan.recordSwitch(
        SwitchKind.HEDGE,
        describeOutcome(current, "lost"),
        graph.listPlanStageNumbers(),
        addedEntries.stream().map(entry -> entry.number).toList(),
        0);
  }

  private String describeOutcome(Hedge ended, String outcome) {
    return String.format(
        Locale.ROOT, "%s from %.0f ms, which %s", ended.reason(), startMillis, outcome);
  }

  private static boolean isFinishedAt(Site.Server server, List<StageEntry> entries) {
    return entries.stream()
        .filter(entry ->
            entry.stage.site() instanceof Site.Server site && site.server().equals(server.server()))
        .allMatch(StageEntry::isFinished);
  }
}
