package io.crosswind.planner.dataflow;

import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.StageProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** What the dispatched stages of an attempt have shown, by {@link WorkEstimate#logicalKey}. */
public final class Observations {
  private final Map<Long, List<ExecutionProgress.DispatchedStage>> stagesByKey = new HashMap<>();
  private final Map<Long, Double> remainingFractions = new HashMap<>();

  public Observations(ExecutionProgress progress) {
    for (ExecutionProgress.DispatchedStage dispatched : progress.stages().values()) {
      stagesByKey
          .computeIfAbsent(dispatched.stage().work().logicalKey(), _ -> new ArrayList<>())
          .add(dispatched);
    }
  }

  /**
   * Returns the total rows of a fragment with {@code partCount} stages, or empty if they have shown
   * nothing. Unfinished stages are expected to err as the others have.
   */
  public OptionalDouble estimateRowCount(long logicalKey, int partCount) {
    List<ExecutionProgress.DispatchedStage> stages = listStages(logicalKey);
    double observedCount = 0;
    double expectedCount = 0;
    double pendingCount = 0;
    int observedStageCount = 0;
    for (ExecutionProgress.DispatchedStage dispatched : stages) {
      double expected = dispatched.stage().work().expected().rowCount();
      double observed = RemainingWork.estimateRowCount(dispatched.stage(), dispatched.progress());
      if (isFinished(dispatched) || observed != expected) {
        observedCount += observed;
        expectedCount += expected;
        observedStageCount++;
      } else {
        pendingCount += expected;
      }
    }
    if (observedStageCount == 0) {
      return OptionalDouble.empty();
    }
    // A key's rows are often all in one partition, so a few empty ones say little about the rest.
    double ratio = Math.max(observedCount / Math.max(expectedCount, 0.1), pendingCount > 0 ? 1 : 0);
    return OptionalDouble.of(
        (observedCount + pendingCount * ratio) * Math.min(1, (double) partCount / stages.size()));
  }

  public boolean isDispatched(long logicalKey) {
    return stagesByKey.containsKey(logicalKey);
  }

  List<ExecutionProgress.DispatchedStage> listStages(long logicalKey) {
    return stagesByKey.getOrDefault(logicalKey, List.of());
  }

  /** Returns the fraction of a fragment's work that has not been done. */
  public double getRemainingFraction(long logicalKey) {
    return remainingFractions.computeIfAbsent(logicalKey, this::computeRemainingFraction);
  }

  private double computeRemainingFraction(long logicalKey) {
    return listStages(logicalKey).stream()
        .mapToDouble(each -> 1 - RemainingWork.getFinishedFraction(each.progress()))
        .average()
        .orElse(1);
  }

  private static boolean isFinished(ExecutionProgress.DispatchedStage dispatched) {
    return dispatched.progress().state() == StageProgress.State.FINISHED;
  }
}
