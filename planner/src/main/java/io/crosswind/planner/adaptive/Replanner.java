package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.optimizer.PlanSpace;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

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

  private static final double PREDICTION_INTERVAL_SECONDS = 0.1;

  /** A long query is searched this often without a violation, to notice a site that recovers. */
  private static final double SEARCH_INTERVAL_SECONDS = 1;

  private final PlanSpace planSpace;
  private final RandomGenerator random;
  private final boolean forceSwitches;
  private final Set<Long> reviewedStageIds = new HashSet<>();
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
  }

  /** Returns the switch to make at this safe point, if any. */
  public Optional<PlanSwitch> reviewPlan(
      Plan plan,
      ExecutionProgress progress,
      Supplier<CostModel> costModelSupplier,
      double elapsedSeconds) {
    if (switchCount == MAX_SWITCH_COUNT || (elapsedSeconds < nextReviewSeconds && !forceSwitches)) {
      return Optional.empty();
    }
    Optional<String> rowViolation = findRowViolation(plan, progress);
    if (rowViolation.isEmpty()
        && elapsedSeconds - lastPredictionSeconds < PREDICTION_INTERVAL_SECONDS) {
      return Optional.empty();
    }
    lastPredictionSeconds = elapsedSeconds;
    CostModel costModel = costModelSupplier.get();
    Prediction remainder = costModel.predictPlan(plan, progress);
    if (remainder.seconds() < 2 * MIN_GAIN_SECONDS && rowViolation.isEmpty()) {
      return Optional.empty();
    }
    return rowViolation
        .or(() -> findTimeViolation(remainder, elapsedSeconds))
        .flatMap(
            reason -> searchPlans(plan, remainder, progress, costModel, elapsedSeconds, reason));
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

  /** Reports each stage once: when it exceeds its range, or when it finishes below it. */
  private Optional<String> findRowViolation(Plan plan, ExecutionProgress progress) {
    String violation = null;
    for (Stage stage : plan.stages()) {
      ExecutionProgress.DispatchedStage dispatched = progress.stages().get(stage.id());
      if (dispatched == null) {
        continue;
      }
      double expectedRows = stage.work().expected().rowCount();
      long actualRows = dispatched.progress().rowCount();
      boolean isFinished = dispatched.progress().state() == StageProgress.State.FINISHED;
      boolean isOutOfRange =
          exceedsRange((double) actualRows, expectedRows)
              || (isFinished && (forceSwitches || exceedsRange(expectedRows, (double) actualRows)));
      if (isOutOfRange && reviewedStageIds.add(stage.id())) {
        violation =
            String.format(
                Locale.ROOT,
                "stage at %s: expected %.0f rows, observed %d",
                stage.site().getName(),
                expectedRows,
                actualRows);
      }
    }
    return Optional.ofNullable(violation);
  }

  private static boolean exceedsRange(double rowCount, double referenceRowCount) {
    return rowCount > referenceRowCount * ROW_RANGE_FACTOR + MIN_ROW_DIFFERENCE;
  }

  private Optional<String> findTimeViolation(Prediction remainder, double elapsedSeconds) {
    double finishSeconds = elapsedSeconds + remainder.seconds();
    double maxSlipSeconds =
        Math.max(MIN_GAIN_SECONDS, MAX_SLIP_FRACTION * (expectedFinishSeconds - lastSearchSeconds));
    boolean hasSlipped = finishSeconds > expectedFinishSeconds + maxSlipSeconds;
    if (!hasSlipped && elapsedSeconds - lastSearchSeconds < SEARCH_INTERVAL_SECONDS) {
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
