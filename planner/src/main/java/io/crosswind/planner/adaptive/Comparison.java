package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The one rule for leaving a plan: the expected gain must exceed the cost of switching plus its
 * uncertainty. Both plans are predicted from now, so the gain already counts the candidate's
 * dispatch and all that it must compute again.
 *
 * @param gainSeconds for this query, less any delay that the candidate adds for others
 * @param lostSeconds the most work that the candidate abandons at one site, with the transfers from
 *     it
 * @param overrunSeconds the unexplained work of a statement that the candidate runs again
 */
record Comparison(
    Plan candidate,
    Prediction prediction,
    double gainSeconds,
    double lostSeconds,
    double overrunSeconds,
    double uncertaintySeconds) {
  /** The progress that the coordinator knows is about this old. */
  static final double REPORT_AGE_SECONDS = 0.05;

  /** The error of a prediction's median. Each switch shows that the query's models have more. */
  private static final double MODEL_ERROR_FRACTION = 0.15;

  /** The chance that the conditions change back, so that the abandoned work is missed. */
  private static final double REVERSAL_PROBABILITY = 0.15;

  /** About half of the time to send one key to a source and to look it up there. */
  private static final double KEY_RISK_SECONDS = 3e-6;

  static Comparison comparePlans(
      Plan running,
      Prediction remainder,
      Plan candidate,
      ExecutionProgress progress,
      CostModel costModel,
      int switchCount) {
    Prediction prediction = costModel.predictPlan(candidate, progress);
    Set<Long> runningIds = running.stages().stream().map(Stage::id).collect(Collectors.toSet());
    Set<Long> keptIds = new HashSet<>();
    Set<List<Object>> newReads = new HashSet<>();
    for (Stage stage : candidate.stages()) {
      keptIds.add(stage.id());
      if (!runningIds.contains(stage.id())) {
        newReads.add(classifyReads(stage));
      }
    }
    Map<Site, Double> lostSeconds = new HashMap<>();
    double overrunSeconds = 0;
    for (Stage stage : running.stages()) {
      DispatchedStage dispatched = progress.stages().get(stage.id());
      if (dispatched == null || keptIds.contains(stage.id())) {
        continue;
      }
      double attainedSeconds =
          RemainingWork.getAttainedSeconds(costModel, stage, dispatched.progress());
      lostSeconds.merge(stage.site(), attainedSeconds, Double::sum);
      if (RemainingWork.getFinishedFraction(dispatched.progress()) == 0
          && newReads.contains(classifyReads(stage))) {
        overrunSeconds =
            Math.max(overrunSeconds, attainedSeconds - stage.work().expected().cpuSeconds());
      }
    }
    addLostTransfers(running, candidate, progress, lostSeconds);
    // If an overrun is work, a stage with the same reads has it too, and as much again is left.
    double uncertaintySeconds =
        REPORT_AGE_SECONDS
            + (1 + switchCount) * MODEL_ERROR_FRACTION * remainder.seconds()
            + Math.max(0, getSpread(prediction) - getSpread(remainder)) / 2
            + 2 * overrunSeconds
            + computeKeyRiskSeconds(running, candidate);
    return new Comparison(
        candidate,
        prediction,
        Math.min(
            remainder.seconds() - prediction.seconds(),
            remainder.objectiveSeconds() - prediction.objectiveSeconds()),
        lostSeconds.values().stream().max(Double::compare).orElse(0.0),
        overrunSeconds,
        uncertaintySeconds);
  }

  /** Returns a positive number if the switch is expected to pay. */
  double computeSurplusSeconds() {
    return gainSeconds - REVERSAL_PROBABILITY * lostSeconds - uncertaintySeconds;
  }

  /** Returns whether it pays by so much that the running plan is not worth keeping as a hedge. */
  boolean repaysLostWork() {
    return gainSeconds > lostSeconds + uncertaintySeconds;
  }

  PlanSwitch toSwitch(Plan running, String reason) {
    return new PlanSwitch(
        SwitchKind.classifySwitch(running, candidate),
        candidate,
        prediction,
        reason,
        Math.max(0, gainSeconds));
  }

  /**
   * Adds the time of the bytes that the running plan has delivered, and {@code candidate} does not
   * read there.
   */
  private static void addLostTransfers(
      Plan running, Plan candidate, ExecutionProgress progress, Map<Site, Double> lostSeconds) {
    Set<List<Object>> lostStreams = listStreams(running);
    lostStreams.removeAll(listStreams(candidate));
    progress
        .stages()
        .forEach((id, dispatched) -> {
          String node = dispatched.stage().site().node();
          for (ExecutionProgress.Transfer transfer : dispatched.transfers()) {
            if (lostStreams.contains(List.of(id, transfer.projection(), transfer.targetNode()))) {
              lostSeconds.merge(
                  dispatched.stage().site(),
                  WorkFormulas.estimateTransferSeconds(
                      node.equals(transfer.targetNode())
                          ? 0
                          : (double) transfer.deliveredByteCount()),
                  Double::sum);
            }
          }
        });
  }

  private static Set<List<Object>> listStreams(Plan plan) {
    Set<List<Object>> streams = new HashSet<>();
    for (Stage stage : plan.stages()) {
      for (Input input : stage.inputs()) {
        input
            .producerIds()
            .forEach(id -> streams.add(List.of(id, input.projection(), stage.site().node())));
      }
    }
    return streams;
  }

  /**
   * Returns what a new statement may take beyond its estimate, because the distinct values of its
   * keys are never observed: there may be one for each row.
   */
  private static double computeKeyRiskSeconds(Plan running, Plan candidate) {
    Set<Long> runningKeys =
        running.stages().stream().map(each -> each.work().logicalKey()).collect(Collectors.toSet());
    Map<Long, Double> rowCounts = new HashMap<>();
    double riskSeconds = 0;
    for (Stage stage : candidate.stages()) {
      rowCounts.put(stage.id(), stage.work().expected().rowCount());
      if (stage.site() instanceof Site.Server && !runningKeys.contains(stage.work().logicalKey())) {
        double rowCount =
            stage.inputs().stream()
                .flatMap(input -> input.producerIds().stream())
                .distinct()
                .mapToDouble(id -> rowCounts.getOrDefault(id, 0.0))
                .sum();
        riskSeconds =
            Math.max(
                riskSeconds, KEY_RISK_SECONDS * rowCount - stage.work().expected().cpuSeconds());
      }
    }
    return riskSeconds;
  }

  private static double getSpread(Prediction prediction) {
    return prediction.p90Seconds() - prediction.seconds();
  }

  /**
   * Returns the source and the tables that a stage scans or searches; nothing for a node's stage.
   */
  private static List<Object> classifyReads(Stage stage) {
    return stage.site() instanceof Site.Server server
        ? List.of(
            server.source(),
            stage.work().expected().pageReads().stream()
                .map(reads -> List.of(reads.table(), reads.access() == PageReads.Access.INDEX))
                .collect(Collectors.toSet()))
        : List.of();
  }
}
