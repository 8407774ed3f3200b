package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.optimizer.PlanSpace;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Checks one execution's validity ranges, and searches for a better plan when one is left. */
public final class Replanner {
  /** A stage's row count is valid within this factor of its estimate. */
  private static final double ROW_RANGE_FACTOR = 3;

  /** Smaller differences in row count do not change the time of any plan measurably. */
  private static final double MIN_ROW_DIFFERENCE = 1_000;

  /** The finish time is valid until it slips by this fraction of the time that was left. */
  private static final double MAX_SLIP_FRACTION = 0.3;

  private static final double MIN_GAIN_SECONDS = 0.05;
  private static final double MIN_GAIN_FRACTION = 0.15;
  private static final double GAIN_FRACTION_PER_SWITCH = 0.05;
  private static final int MAX_SWITCH_COUNT = 6;

  /** A new plan runs unreviewed for this fraction of its time, while its first reports arrive. */
  private static final double DWELL_FRACTION = 0.25;

  /**
   * A plan that is late is predicted this often, and one whose models change at most twice as
   * often.
   */
  private static final double PREDICTION_INTERVAL_SECONDS = 0.1;

  /** A model change repeats the search this often, because another plan may have become faster. */
  private static final double CHANGE_SEARCH_INTERVAL_SECONDS = 0.25;

  /** A long query is searched this often without a violation, to notice a site that recovers. */
  private static final double SEARCH_INTERVAL_SECONDS = 1;

  private final PlanSpace planSpace;
  private final RandomGenerator random;
  private final boolean forceSwitches;
  private final Set<Long> reviewedStageIds = new HashSet<>();

  /** The end of the validity range for time of each unfinished stage. */
  private final Map<Long, Double> deadlineSecondsByStageId = new HashMap<>();

  private @Nullable String rowViolation;
  private double earliestDeadlineSeconds;
  private long modelChangeCount = -1;
  private boolean hasUnpredictedChange;
  private boolean hasUnsearchedChange;
  private double expectedFinishSeconds;
  private double lastPredictionSeconds;
  private double lastSearchSeconds;
  private double nextReviewSeconds;
  private int switchCount;

  /**
   * With {@code forceSwitches}, every finished stage causes a switch to whatever plan is chosen.
   */
  public Replanner(PlanSpace planSpace, RandomGenerator random, boolean forceSwitches) {
    this.planSpace = planSpace;
    this.random = random;
    this.forceSwitches = forceSwitches;
  }

  /** Starts a new validity range for time. All times are seconds since the execution started. */
  public void expectRemainder(Prediction prediction, double elapsedSeconds) {
    expectedFinishSeconds = elapsedSeconds + prediction.seconds();
    lastPredictionSeconds = elapsedSeconds;
    lastSearchSeconds = elapsedSeconds;
    hasUnsearchedChange = false;
    deadlineSecondsByStageId.clear();
    prediction
        .stages()
        .forEach((stageId, stage) -> {
          double seconds = stage.startSeconds() + stage.queueSeconds() + stage.executionSeconds();
          if (seconds > 0) {
            deadlineSecondsByStageId.put(
                stageId, elapsedSeconds + seconds + computeMaxSlip(seconds));
          }
        });
    earliestDeadlineSeconds = 0;
  }

  /** Checks a stage's rows. Each stage violates once: above its range, or finished below it. */
  public void observeStage(Stage stage, StageProgress progress) {
    double expectedRows = stage.work().expected().rowCount();
    long actualRows = progress.rowCount();
    boolean isFinished = progress.state() == StageProgress.State.FINISHED;
    if (isFinished) {
      deadlineSecondsByStageId.remove(stage.id());
    }
    boolean isOutOfRange =
        exceedsRange((double) actualRows, expectedRows)
            || (isFinished && (forceSwitches || exceedsRange(expectedRows, (double) actualRows)));
    if (isOutOfRange && reviewedStageIds.add(stage.id())) {
      rowViolation =
          String.format(
              Locale.ROOT,
              "stage at %s: expected %.0f rows, observed %d",
              stage.site().getName(),
              expectedRows,
              actualRows);
    }
  }

  /**
   * Returns whether {@link #reviewPlan} should run at this safe point. A plan whose stages end on
   * time with the expected rows, under unchanged models, is not reviewed in its first second.
   *
   * @param newModelChangeCount a number that increases at each change point of a model
   */
  public boolean isReviewDue(long newModelChangeCount, double elapsedSeconds) {
    if (modelChangeCount >= 0 && newModelChangeCount != modelChangeCount) {
      hasUnpredictedChange = true;
      hasUnsearchedChange = true;
    }
    modelChangeCount = newModelChangeCount;
    if (switchCount == MAX_SWITCH_COUNT || (elapsedSeconds < nextReviewSeconds && !forceSwitches)) {
      return false;
    }
    double unpredictedSeconds = elapsedSeconds - lastPredictionSeconds;
    return rowViolation != null
        || (hasUnpredictedChange && unpredictedSeconds >= PREDICTION_INTERVAL_SECONDS / 2)
        || (unpredictedSeconds >= PREDICTION_INTERVAL_SECONDS
            && (isSearchDue(elapsedSeconds) || isLate(elapsedSeconds)));
  }

  /** Returns the switch to make at this safe point, if any. */
  public Optional<PlanSwitch> reviewPlan(
      Plan plan, ExecutionProgress progress, CostModel costModel, double elapsedSeconds) {
    Optional<String> violation = Optional.ofNullable(rowViolation);
    rowViolation = null;
    hasUnpredictedChange = false;
    lastPredictionSeconds = elapsedSeconds;
    Prediction remainder = costModel.predictPlan(plan, progress);
    if (remainder.seconds() < 2 * MIN_GAIN_SECONDS && violation.isEmpty()) {
      return Optional.empty();
    }
    return violation
        .or(() -> findTimeViolation(remainder, elapsedSeconds))
        .flatMap(
            reason -> searchPlans(plan, remainder, progress, costModel, elapsedSeconds, reason));
  }

  private boolean isLate(double elapsedSeconds) {
    if (elapsedSeconds > earliestDeadlineSeconds) {
      earliestDeadlineSeconds = getFinishDeadlineSeconds();
      for (double deadlineSeconds : deadlineSecondsByStageId.values()) {
        earliestDeadlineSeconds = Math.min(earliestDeadlineSeconds, deadlineSeconds);
      }
    }
    return elapsedSeconds > earliestDeadlineSeconds;
  }

  private boolean isSearchDue(double elapsedSeconds) {
    return elapsedSeconds - lastSearchSeconds
        >= (hasUnsearchedChange ? CHANGE_SEARCH_INTERVAL_SECONDS : SEARCH_INTERVAL_SECONDS);
  }

  private double getFinishDeadlineSeconds() {
    return expectedFinishSeconds + computeMaxSlip(expectedFinishSeconds - lastSearchSeconds);
  }

  private static double computeMaxSlip(double predictedSeconds) {
    return Math.max(MIN_GAIN_SECONDS, MAX_SLIP_FRACTION * predictedSeconds);
  }

  private Optional<PlanSwitch> searchPlans(
      Plan plan,
      Prediction staleRemainder,
      ExecutionProgress progress,
      CostModel costModel,
      double elapsedSeconds,
      String reason) {
    expectRemainder(staleRemainder, elapsedSeconds);
    Prediction remainder =
        costModel.predictPlan(planSpace.reestimatePlan(plan, costModel, progress), progress);
    if (remainder.seconds() < 2 * MIN_GAIN_SECONDS && !forceSwitches) {
      return Optional.empty();
    }
    Plan candidate = planSpace.choosePlan(costModel, progress, random);
    if (candidate.result().equals(plan.result())) {
      return Optional.empty();
    }
    Prediction prediction = costModel.predictPlan(candidate, progress);
    double gainFraction = MIN_GAIN_FRACTION + switchCount * GAIN_FRACTION_PER_SWITCH;
    double minGainSeconds = Math.max(MIN_GAIN_SECONDS, gainFraction * remainder.objectiveSeconds());
    if (remainder.objectiveSeconds() - prediction.objectiveSeconds() < minGainSeconds
        && !forceSwitches) {
      return Optional.empty();
    }
    switchCount++;
    nextReviewSeconds =
        elapsedSeconds + Math.min(SEARCH_INTERVAL_SECONDS, DWELL_FRACTION * prediction.seconds());
    expectRemainder(prediction, elapsedSeconds);
    return Optional.of(
        new PlanSwitch(candidate, prediction, reason, remainder.seconds() - prediction.seconds()));
  }

  private static boolean exceedsRange(double rowCount, double referenceRowCount) {
    return rowCount > referenceRowCount * ROW_RANGE_FACTOR + MIN_ROW_DIFFERENCE;
  }

  private Optional<String> findTimeViolation(Prediction remainder, double elapsedSeconds) {
    double finishSeconds = elapsedSeconds + remainder.seconds();
    boolean hasSlipped = finishSeconds > getFinishDeadlineSeconds();
    if (!hasSlipped && !isSearchDue(elapsedSeconds)) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "%s: expected to finish at %.0f ms, now predicted %.0f ms",
            hasSlipped ? "slower than planned" : "conditions changed",
            expectedFinishSeconds * 1e3,
            finishSeconds * 1e3));
  }
}
