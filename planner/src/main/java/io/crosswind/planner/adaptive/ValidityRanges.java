package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The row counts and times within which a plan needs no review. All times are seconds since the
 * execution started.
 */
public final class ValidityRanges {
  /** A stage's row count is valid within this factor of its estimate. */
  private static final double ROW_RANGE_FACTOR = 3;

  /** Smaller differences in row count do not change the time of any plan measurably. */
  private static final double MIN_ROW_DIFFERENCE = 1_000;

  /** A finish time is valid until it slips by this fraction of the time that was left. */
  private static final double MAX_SLIP_FRACTION = 0.3;

  private static final double MIN_SLIP_SECONDS = 0.05;

  /** The row count of each stage at its last violation, which is the centre of its new range. */
  private final Map<Long, Double> reviewedRowCounts = new HashMap<>();

  private final Set<Long> growingStageIds = new HashSet<>();

  /** The last report on each stage that its worker has found overdue. */
  private final Map<Long, OverdueStage> overdueStages = new HashMap<>();

  private double expectedFinish;
  private double finishDeadline;

  private record OverdueStage(Site site, double expectedSeconds, double observedSeconds) {}

  /** Returns the time from its dispatch after which a stage's worker reports it as overdue. */
  public static double computeMaxSeconds(Prediction.StagePrediction prediction) {
    return addMaxSlip(computeFinishSeconds(prediction));
  }

  private static double computeFinishSeconds(Prediction.StagePrediction prediction) {
    return prediction.startSeconds() + prediction.queueSeconds() + prediction.executionSeconds();
  }

  /** Returns the input rows above which a consumer waits for a review: two ranges beyond. */
  public static double computeMaxInputRowCount(double expectedRowCount) {
    return computeMaxRowCount(computeMaxRowCount(expectedRowCount));
  }

  public static double computeMaxRowCount(double expectedRowCount) {
    return expectedRowCount * ROW_RANGE_FACTOR + MIN_ROW_DIFFERENCE;
  }

  /** Starts a new range for the finish time. */
  void expectRemainder(Prediction prediction, double elapsedSeconds) {
    expectedFinish = elapsedSeconds + prediction.seconds();
    finishDeadline = elapsedSeconds + addMaxSlip(prediction.seconds());
  }

  void recordOverdueStage(
      Stage stage, Prediction.StagePrediction prediction, StageProgress progress) {
    overdueStages.put(
        stage.id(),
        new OverdueStage(
            stage.site(),
            computeFinishSeconds(prediction),
            progress.inputWaitSeconds() + progress.queueSeconds() + progress.executionSeconds()));
  }

  /** Forgets the stages of a plan that has been replaced. */
  void clearOverdueStages() {
    overdueStages.clear();
  }

  /**
   * Returns the violation if a stage is above its range for rows, or has finished below it or after
   * a violation.
   */
  Optional<String> checkStage(Stage stage, StageProgress progress) {
    boolean isFinished = progress.state() == StageProgress.State.FINISHED;
    if (progress.state().isFinal()) {
      overdueStages.remove(stage.id());
    }
    double reference =
        reviewedRowCounts.getOrDefault(stage.id(), stage.work().expected().rowCount());
    double rowCount = (double) progress.rowCount();
    // The last review had to guess how many more rows would come.
    boolean endsSurplus = isFinished && growingStageIds.remove(stage.id());
    if (!endsSurplus
        && rowCount <= computeMaxRowCount(reference)
        && (!isFinished || reference <= computeMaxRowCount(rowCount))) {
      return Optional.empty();
    }
    reviewedRowCounts.put(stage.id(), rowCount);
    if (!isFinished) {
      growingStageIds.add(stage.id());
    }
    return Optional.of(describeRows(stage, progress));
  }

  static String describeRows(Stage stage, StageProgress progress) {
    return String.format(
        Locale.ROOT,
        "stage at %s: expected %.0f rows, observed %d",
        stage.site().getName(),
        stage.work().expected().rowCount(),
        progress.rowCount());
  }

  /** Returns whether the plan or one of its unfinished stages is past its deadline. */
  boolean isLate(double elapsedSeconds) {
    return elapsedSeconds > finishDeadline || !overdueStages.isEmpty();
  }

  boolean hasSlipped(double finishSeconds) {
    return finishSeconds > finishDeadline;
  }

  String describeFinish(double finishSeconds) {
    String finish =
        String.format(
            Locale.ROOT,
            "%s: expected to finish at %.0f ms, now predicted %.0f ms",
            hasSlipped(finishSeconds) ? "slower than planned" : "conditions changed",
            expectedFinish * 1e3,
            finishSeconds * 1e3);
    return overdueStages.values().stream()
        .min(Comparator.comparingDouble(OverdueStage::expectedSeconds))
        .map(stage ->
            String.format(
                Locale.ROOT,
                "%s; stage at %s: expected %.0f ms, unfinished after %.0f ms",
                finish,
                stage.site().getName(),
                stage.expectedSeconds() * 1e3,
                stage.observedSeconds() * 1e3))
        .orElse(finish);
  }

  static double addMaxSlip(double seconds) {
    return seconds + Math.max(MIN_SLIP_SECONDS, MAX_SLIP_FRACTION * seconds);
  }
}
