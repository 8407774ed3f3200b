package io.crosswind.planner.optimizer;

import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The progress of an attempt, by the logical key of its stages. */
final class Observations {
  /** A running stage that is late is assumed to need at least this part of its time again. */
  private static final double MIN_REMAINING_FRACTION = 0.25;

  private final Map<Long, List<DispatchedStage>> stagesByKey = new HashMap<>();

  private double excessSeconds;

  Observations(ExecutionProgress progress) {
    for (DispatchedStage stage : progress.stages().values()) {
      stagesByKey
          .computeIfAbsent(stage.stage().work().logicalKey(), _ -> new ArrayList<>())
          .add(stage);
    }
    for (List<DispatchedStage> stages : stagesByKey.values()) {
      Map<Site, Double> excessBySite = new HashMap<>();
      stages.forEach(each ->
          excessBySite.merge(
              each.stage().site(),
              computeExcessSeconds(each.stage().work().prior(), each.stage().work().expected()),
              Double::sum));
      excessSeconds += Collections.max(excessBySite.values());
    }
  }

  /** Returns the learned work that statistics do not explain, such as a costly function's. */
  static double computeExcessSeconds(WorkEstimate.Work prior, WorkEstimate.Work expected) {
    return Math.max(0, expected.idleSeconds() - prior.idleSeconds());
  }

  /** Returns the unexplained work of the stages so far, which another plan probably has too. */
  double getExcessSeconds() {
    return excessSeconds;
  }

  /** Returns the ratio of the actual rows to those that statistics implied, as far as known. */
  double findRowRatio(long key, double expectedRatio) {
    double actualRowCount = 0;
    double priorRowCount = 0;
    for (DispatchedStage stage : stagesByKey.getOrDefault(key, List.of())) {
      double prior = stage.stage().work().prior().rowCount();
      boolean isFinished = stage.progress().state() == StageProgress.State.FINISHED;
      priorRowCount += prior;
      actualRowCount +=
          isFinished
              ? (double) stage.progress().rowCount()
              : Math.max((double) stage.progress().rowCount(), prior * expectedRatio);
    }
    return priorRowCount == 0 ? expectedRatio : Math.max(0.5, actualRowCount) / priorRowCount;
  }

  /** Returns the stages without inputs at {@code site} whose rows have all reached a consumer. */
  Map<Operation, Stage> listDeliveredScans(Site site) {
    Map<Operation, Stage> scans = new HashMap<>();
    for (List<DispatchedStage> stages : stagesByKey.values()) {
      for (DispatchedStage dispatched : stages) {
        Stage stage = dispatched.stage();
        if (stage.inputs().isEmpty()
            && stage.site().withGeneration(0).equals(site)
            && !listDeliveredNodes(List.of(dispatched)).isEmpty()) {
          scans.put(stage.operation(), stage);
        }
      }
    }
    return scans;
  }

  /** Returns the dispatched stages of a step at {@code site}. */
  List<DispatchedStage> listStages(long key, Site site) {
    List<DispatchedStage> stages = stagesByKey.get(key);
    return stages == null
        ? List.of()
        : stages.stream()
            .filter(each -> each.stage().site().withGeneration(0).equals(site))
            .toList();
  }

  /**
   * Returns the fraction of {@code fullSeconds}, the time of all of {@code stages}, that is left.
   */
  static double computeRemainingFraction(List<DispatchedStage> stages, double fullSeconds) {
    double fraction = 0;
    for (DispatchedStage stage : stages) {
      if (stage.progress().state() != StageProgress.State.FINISHED) {
        double stageSeconds = fullSeconds / stages.size();
        fraction +=
            Math.max(
                MIN_REMAINING_FRACTION, 1 - stage.progress().executionSeconds() / stageSeconds);
      }
    }
    return fraction / stages.size();
  }

  /** Returns the nodes that have received the complete output of each of {@code stages}. */
  static Set<String> listDeliveredNodes(List<DispatchedStage> stages) {
    Set<String> nodes = null;
    for (DispatchedStage stage : stages) {
      Set<String> own = new HashSet<>();
      stage.transfers().stream()
          .filter(ExecutionProgress.Transfer::isComplete)
          .forEach(each -> own.add(each.targetNode()));
      if (nodes != null) {
        own.retainAll(nodes);
      }
      nodes = own;
    }
    return nodes == null ? Set.of() : nodes;
  }
}
