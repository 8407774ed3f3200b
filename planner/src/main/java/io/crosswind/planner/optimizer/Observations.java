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

  private static final double MIN_SURPLUS_FACTOR = 3;

  private final Map<Long, List<DispatchedStage>> stagesByKey = new HashMap<>();

  private final Map<Long, Double> surplusRatios;
  private double excessSeconds;

  /**
   * {@code surplusRatios} lasts for the query, so that it outlives the stages that a switch
   * cancels.
   */
  Observations(ExecutionProgress progress, Map<Long, Double> surplusRatios) {
    this.surplusRatios = surplusRatios;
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

  /**
   * Returns the ratio of a step's rows to {@code priorRowCount}, its estimate from statistics for
   * all partitions. A step that has not run takes the surplus of one that read the same rows.
   *
   * @param family identifies the tables and key filters of a step, whatever it computes from them
   */
  double findRowRatio(long key, long family, double priorRowCount, double expectedRatio) {
    List<DispatchedStage> stages = stagesByKey.getOrDefault(key, List.of());
    double totalWeight =
        stages.stream().mapToDouble(each -> each.stage().work().prior().rowCount()).sum();
    double assumedRatio = Math.max(expectedRatio, surplusRatios.getOrDefault(family, 0.0));
    if (totalWeight == 0) {
      return assumedRatio;
    }
    double totalRowCount = 0;
    for (DispatchedStage stage : stages) {
      double rowCount = (double) stage.progress().rowCount();
      double assumedRowCount =
          assumedRatio * priorRowCount * stage.stage().work().prior().rowCount() / totalWeight;
      if (stage.progress().state() == StageProgress.State.FINISHED) {
        totalRowCount += rowCount;
      } else {
        // A stage that has passed its estimate is taken to be half done.
        totalRowCount += rowCount > assumedRowCount ? 2 * rowCount : assumedRowCount;
      }
    }
    double ratio = Math.max(0.5, totalRowCount) / priorRowCount;
    if (ratio > MIN_SURPLUS_FACTOR * expectedRatio) {
      surplusRatios.put(family, ratio);
    }
    return ratio;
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
