package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a running plan is predicted again, which is cheap, and when that is a reason to
 * search for another. All times are seconds since the execution started.
 */
public final class ReviewSchedule {
  /**
   * A new plan is reviewed only for its rows during this time. Until their reservations expire, its
   * stages may count twice in a distant server's backlog.
   */
  private static final double RESERVATION_SECONDS = 0.3;

  private static final double MIN_INTERVAL_SECONDS = 0.1;

  /** A long query is searched this often without a cause, because models also change gradually. */
  private static final double MAX_INTERVAL_SECONDS = 1;

  /** A change that no model reports is noticed within this fraction of the remaining time. */
  private static final double INTERVAL_FRACTION = 0.1;

  /**
   * A model can be wrong for a moment, so a switch that only time suggests must still win after
   * this fraction of the work that it would abandon.
   */
  private static final double CONFIRMATION_FRACTION = 0.05;

  /** A change of the plan's shape must still win after this fraction of the new plan's time. */
  private static final double SETTLING_FRACTION = 0.1;

  private final boolean reviewsEachStage;

  /** The row count of each stage at its last violation, which is the centre of its new range. */
  private final Map<Long, Double> reviewedRowCounts = new HashMap<>();

  private final Set<Long> finishedStageIds = new HashSet<>();
  private @Nullable String rowViolation;
  private long modelChangeCount = -1;
  private boolean hasModelChanged;
  private double expectedFinishSeconds;
  private double searchSeconds;
  private double earliestReviewSeconds;
  private double nextReviewSeconds;
  private double confirmationSeconds = Double.POSITIVE_INFINITY;

  ReviewSchedule(boolean reviewsEachStage) {
    this.reviewsEachStage = reviewsEachStage;
  }

  /** Records the prediction of a plan that starts now. */
  public void expectRemainder(Prediction prediction, double elapsedSeconds) {
    recordSearch(prediction, elapsedSeconds);
    confirmationSeconds = Double.POSITIVE_INFINITY;
    earliestReviewSeconds = elapsedSeconds + RESERVATION_SECONDS;
    nextReviewSeconds = earliestReviewSeconds;
  }

  /** A violation is a stage above its range of rows, or finished below it or after a violation. */
  public void observeStage(Stage stage, StageProgress progress) {
    if (finishedStageIds.contains(stage.id())) {
      return;
    }
    boolean isFinished = progress.state() == StageProgress.State.FINISHED;
    Double reviewed = reviewedRowCounts.get(stage.id());
    double expected = stage.work().expected().rowCount();
    double rowCount = RemainingWork.projectRowCount(progress);
    if (rowCount > ValidityRanges.computeMaxRowCount(reviewed == null ? expected : reviewed)
        || (isFinished
            && (reviewsEachStage
                || reviewed != null
                || expected > ValidityRanges.computeMaxRowCount(rowCount)))) {
      reviewedRowCounts.put(stage.id(), rowCount);
      rowViolation =
          String.format(
              Locale.ROOT,
              "stage at %s: expected %.0f rows, observed %d%s",
              stage.site().getName(),
              expected,
              progress.rowCount(),
              isFinished ? "" : " so far");
    }
    if (isFinished) {
      finishedStageIds.add(stage.id());
    }
  }

  /** Returns whether a stage has left its range of rows since the last review. */
  public boolean hasRowViolation() {
    return rowViolation != null;
  }

  /** {@code newModelChangeCount} increases at each change point of a model. */
  public boolean isReviewDue(long newModelChangeCount, double elapsedSeconds) {
    hasModelChanged |= modelChangeCount >= 0 && newModelChangeCount != modelChangeCount;
    modelChangeCount = newModelChangeCount;
    return rowViolation != null
        || elapsedSeconds >= (hasModelChanged ? earliestReviewSeconds : nextReviewSeconds);
  }

  /** Records a review, and returns the reason for a search if there is one. */
  Optional<String> findReason(
      Prediction remainder, boolean hasLateStatement, double elapsedSeconds) {
    earliestReviewSeconds = Math.max(earliestReviewSeconds, elapsedSeconds + MIN_INTERVAL_SECONDS);
    nextReviewSeconds =
        Math.max(
            earliestReviewSeconds,
            elapsedSeconds
                + Math.min(MAX_INTERVAL_SECONDS, INTERVAL_FRACTION * remainder.seconds()));
    double finishSeconds = elapsedSeconds + remainder.seconds();
    boolean hasSlipped =
        finishSeconds
            > searchSeconds + ValidityRanges.addMaxSlip(expectedFinishSeconds - searchSeconds);
    // No plan that starts now overtakes one that is about to end.
    boolean canBeOvertaken = remainder.seconds() > RESERVATION_SECONDS;
    String reason = rowViolation;
    if (reason == null
        && (hasLateStatement
            || (canBeOvertaken
                && (hasSlipped
                    || hasModelChanged
                    || elapsedSeconds >= confirmationSeconds
                    || elapsedSeconds - searchSeconds >= MAX_INTERVAL_SECONDS)))) {
      reason =
          String.format(
              Locale.ROOT,
              "%s: expected to finish at %.0f ms, now predicted %.0f ms",
              hasSlipped || hasLateStatement ? "slower than planned" : "conditions changed",
              expectedFinishSeconds * 1e3,
              finishSeconds * 1e3);
    }
    rowViolation = null;
    hasModelChanged = false;

    return Optional.ofNullable(reason);
  }

  /**
   * Returns whether every search has found a switch for long enough; {@code best} is this one's.
   */
  boolean confirmSwitch(Plan running, Optional<Comparison> best, double elapsedSeconds) {
    confirmationSeconds =
        best.map(each ->
                Math.min(
                    confirmationSeconds,
                    elapsedSeconds
                        + Math.max(
                            CONFIRMATION_FRACTION * Math.min(elapsedSeconds, each.lostSeconds()),
                            computeSettlingSeconds(running, each))))
            .orElse(Double.POSITIVE_INFINITY);
    return confirmationSeconds < elapsedSeconds + MIN_INTERVAL_SECONDS;
  }

  /** A link's estimate dips while a query's transfers start, which is no reason to cancel one. */
  private static double computeSettlingSeconds(Plan running, Comparison comparison) {
    return comparison.lostSeconds() > 0
            && SwitchKind.classifySwitch(running, comparison.candidate()) == SwitchKind.PLAN
        ? Math.min(MAX_INTERVAL_SECONDS, SETTLING_FRACTION * comparison.prediction().seconds())
        : 0;
  }

  void recordSearch(Prediction remainder, double elapsedSeconds) {
    searchSeconds = elapsedSeconds;
    expectedFinishSeconds = elapsedSeconds + remainder.seconds();
  }
}
