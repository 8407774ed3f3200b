package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.search.PlanSpace;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one execution's plan is reviewed, and whether a better one replaces it. All times
 * are seconds since the execution started.
 */
public final class Replanner {
  private static final double MIN_GAIN_SECONDS = 0.05;
  private static final double MIN_GAIN_FRACTION = 0.15;
  private static final double GAIN_FRACTION_PER_SWITCH = 0.05;
  private static final int MAX_SWITCH_COUNT = 6;

  /** The gain must also cover this fraction of the candidate's additional spread up to p90. */
  private static final double UNCERTAINTY_FRACTION = 0.5;

  private static final double MIN_OVERTAKING_SECONDS = 0.5;
  private static final double REPORT_DELAY_SECONDS = 0.05;
  private static final double MAX_DEFERRAL_FRACTION = 0.5;

  /** A switch for time must still win after this fraction of the candidate's time. */
  private static final double CONFIRMATION_FRACTION = 0.06;

  private static final double MAX_CONFIRMATION_SECONDS = 5;

  /** The age that a report or a link state can have. */
  private static final double MAX_DEFERRAL_SECONDS = 0.25;

  /** A new plan's time is not reviewed for this fraction of it, while its first reports arrive. */
  private static final double DWELL_FRACTION = 0.25;

  /**
   * Nor is any plan's for this long. Until their reservations expire, its stages may count twice in
   * a distant server's backlog.
   */
  private static final double MIN_DWELL_SECONDS = 0.3;

  /** A late plan is predicted this often, and one whose models change at most twice as often. */
  private static final double PREDICTION_INTERVAL_SECONDS = 0.1;

  /** A model change repeats the search this often, because another plan may have become faster. */
  private static final double CHANGE_SEARCH_INTERVAL_SECONDS = 0.25;

  /** A long query is searched this often without a cause, because models also change gradually. */
  private static final double SEARCH_INTERVAL_SECONDS = 1;

  private final PlanSpace planSpace;
  private final RandomGenerator random;
  private final boolean forceSwitches;
  private final ValidityRanges ranges = new ValidityRanges();
  private final Set<Long> finishedStageIds = new HashSet<>();
  private @Nullable Set<Long> pinnedStageIds;
  private @Nullable String rowViolation;
  private long modelChangeCount = -1;
  private boolean hasUnpredictedChange;
  private boolean hasUnsearchedChange;
  private double lastPredictionSeconds;
  private double lastSearchSeconds;
  private double dwellEndSeconds;
  private double plannedFinishSeconds;
  private double deferralEndSeconds = Double.POSITIVE_INFINITY;
  private double plannedDeadlineSeconds;
  private boolean isOverdue;
  private double confirmationEndSeconds = Double.POSITIVE_INFINITY;
  private int switchCount;

  /**
   * With {@code forceSwitches}, every finished stage causes a switch to whatever plan is chosen.
   */
  public Replanner(PlanSpace planSpace, RandomGenerator random, boolean forceSwitches) {
    this.planSpace = planSpace;
    this.random = random;
    this.forceSwitches = forceSwitches;
  }

  /** Records the prediction of a plan that starts now. */
  public void expectRemainder(Prediction prediction, double elapsedSeconds) {
    plannedFinishSeconds = elapsedSeconds + prediction.seconds();
    deferralEndSeconds = Double.POSITIVE_INFINITY;
    plannedDeadlineSeconds = elapsedSeconds + ValidityRanges.addMaxSlip(prediction.seconds());
    dwellEndSeconds = Math.max(dwellEndSeconds, elapsedSeconds + MIN_DWELL_SECONDS);
    ranges.clearOverdueStages();
    startRanges(prediction, elapsedSeconds);
  }

  private void startRanges(Prediction prediction, double elapsedSeconds) {
    ranges.expectRemainder(prediction, elapsedSeconds);
    lastPredictionSeconds = elapsedSeconds;
    lastSearchSeconds = elapsedSeconds;
    hasUnsearchedChange = false;
  }

  public void observeStage(Stage stage, StageProgress progress) {
    ranges.checkStage(stage, progress).ifPresent(violation -> rowViolation = violation);
    if (forceSwitches
        && progress.state() == StageProgress.State.FINISHED
        && finishedStageIds.add(stage.id())) {
      rowViolation = ValidityRanges.describeRows(stage, progress);
    }
  }

  /** Records that a stage's worker has found it past the deadline from {@code prediction}. */
  public void observeOverdueStage(
      Stage stage, Prediction.StagePrediction prediction, StageProgress progress) {
    ranges.recordOverdueStage(stage, prediction, progress);
  }

  /** Restricts switches to moves of a server that keep these producers of the result. */
  public void pinStages(Set<Long> stageIds) {
    pinnedStageIds = stageIds;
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
    if (switchCount == MAX_SWITCH_COUNT) {
      return false;
    }
    if (rowViolation != null || elapsedSeconds < dwellEndSeconds) {
      return rowViolation != null;
    }
    double unpredictedSeconds = elapsedSeconds - lastPredictionSeconds;
    return elapsedSeconds >= deferralEndSeconds
        || (hasUnpredictedChange && unpredictedSeconds >= PREDICTION_INTERVAL_SECONDS / 2)
        || (unpredictedSeconds >= PREDICTION_INTERVAL_SECONDS
            && (isSearchDue(elapsedSeconds) || ranges.isLate(elapsedSeconds)));
  }

  /** Returns whether the last review predicted an end beyond the range of the planned one. */
  public boolean isOverdue() {
    return isOverdue;
  }

  /** Returns whether the last search found a switch, which waits for its confirmation. */
  public boolean isSwitchPending() {
    return Double.isFinite(deferralEndSeconds);
  }

  /** Returns the switch to make at this safe point, if any. */
  public Optional<PlanSwitch> reviewPlan(
      Plan plan, ExecutionProgress progress, CostModel costModel, double elapsedSeconds) {
    String reason = rowViolation;
    boolean isTimeViolation = reason == null;
    rowViolation = null;
    hasUnpredictedChange = false;
    lastPredictionSeconds = elapsedSeconds;
    Prediction remainder = costModel.predictPlan(plan, progress);
    isOverdue = elapsedSeconds + remainder.seconds() > plannedDeadlineSeconds;
    if (reason == null) {
      double finishSeconds = elapsedSeconds + remainder.seconds();
      if (remainder.seconds() < 2 * MIN_GAIN_SECONDS) {
        deferralEndSeconds = Double.POSITIVE_INFINITY;
        confirmationEndSeconds = Double.POSITIVE_INFINITY;
        lastSearchSeconds = elapsedSeconds;
        return Optional.empty();
      }
      // A plan that is on time is searched only if enough is left for another to overtake it.
      hasUnsearchedChange &= remainder.seconds() > MIN_OVERTAKING_SECONDS;
      if (!ranges.hasSlipped(finishSeconds) && !isSearchDue(elapsedSeconds)) {
        return Optional.empty();
      }
      reason = ranges.describeFinish(finishSeconds);
    }
    startRanges(remainder, elapsedSeconds);
    deferralEndSeconds = Double.POSITIVE_INFINITY;
    Optional<PlanSwitch> planSwitch =
        searchPlans(
            planSpace.reestimatePlan(plan, costModel, progress), progress, costModel, reason);
    if (isTimeViolation
        && planSwitch.isPresent()
        && deferSwitch(planSwitch.get(), elapsedSeconds)) {
      return Optional.empty();
    }
    confirmationEndSeconds = Double.POSITIVE_INFINITY;
    planSwitch
        .map(PlanSwitch::prediction)
        .ifPresent(prediction -> {
          switchCount++;
          dwellEndSeconds =
              elapsedSeconds
                  + Math.min(SEARCH_INTERVAL_SECONDS, DWELL_FRACTION * prediction.seconds());
          expectRemainder(prediction, elapsedSeconds);
        });
    return planSwitch;
  }

  /**
   * Returns whether the switch has to wait, which costs little next to the candidate's time. A
   * model can be wrong for a moment. Reports lag too, so a plan that seems stuck just before its
   * planned end has often finished.
   */
  private boolean deferSwitch(PlanSwitch planSwitch, double elapsedSeconds) {
    double candidateSeconds = planSwitch.prediction().seconds();
    double confirmationSeconds =
        Math.min(MAX_CONFIRMATION_SECONDS, CONFIRMATION_FRACTION * candidateSeconds);
    confirmationEndSeconds =
        Math.min(
            confirmationEndSeconds,
            elapsedSeconds
                + (confirmationSeconds < PREDICTION_INTERVAL_SECONDS ? 0 : confirmationSeconds));
    double endSeconds = confirmationEndSeconds;
    double reportedEndSeconds = plannedFinishSeconds + REPORT_DELAY_SECONDS;
    if (reportedEndSeconds - elapsedSeconds
        <= Math.min(MAX_DEFERRAL_SECONDS, MAX_DEFERRAL_FRACTION * candidateSeconds)) {
      endSeconds = Math.max(endSeconds, reportedEndSeconds);
    }
    if (elapsedSeconds >= endSeconds) {
      return false;
    }
    deferralEndSeconds = endSeconds;
    return true;
  }

  private boolean isSearchDue(double elapsedSeconds) {
    return elapsedSeconds >= deferralEndSeconds
        || elapsedSeconds - lastSearchSeconds
            >= (hasUnsearchedChange ? CHANGE_SEARCH_INTERVAL_SECONDS : SEARCH_INTERVAL_SECONDS);
  }

  private Optional<PlanSwitch> searchPlans(
      Plan plan, ExecutionProgress progress, CostModel costModel, String reason) {
    Prediction remainder = costModel.predictPlan(plan, progress);
    if (remainder.seconds() < 2 * MIN_GAIN_SECONDS && !forceSwitches) {
      return Optional.empty();
    }
    Plan candidate =
        pinnedStageIds == null
            ? planSpace.choosePlan(costModel, progress, random)
            : ServerMove.findPinnedMove(plan, pinnedStageIds, remainder, progress, costModel)
                .map(ServerMove::plan)
                .orElse(plan);
    if (candidate.result().equals(plan.result())
        || (!forceSwitches && progress.repeatsFinishedWork(candidate))) {
      return Optional.empty();
    }
    Prediction prediction = costModel.predictPlan(candidate, progress);
    double gainFraction = MIN_GAIN_FRACTION + switchCount * GAIN_FRACTION_PER_SWITCH;
    double minGainSeconds =
        Math.max(MIN_GAIN_SECONDS, gainFraction * remainder.objectiveSeconds())
            + UNCERTAINTY_FRACTION * Math.max(0, getSpread(prediction) - getSpread(remainder));
    double overrunSeconds = sumAbandonedOverruns(plan, candidate, progress);
    double gainSeconds = remainder.seconds() - prediction.seconds() - overrunSeconds;
    // The objective includes the delay of other queries, which alone does not justify lost work.
    if ((remainder.objectiveSeconds() - prediction.objectiveSeconds() - overrunSeconds
                < minGainSeconds
            || gainSeconds < gainFraction / 2 * remainder.seconds())
        && !forceSwitches) {
      return Optional.empty();
    }
    return Optional.of(
        new PlanSwitch(
            SwitchKind.classifySwitch(plan, candidate),
            candidate,
            prediction,
            reason,
            gainSeconds));
  }

  private static double getSpread(Prediction prediction) {
    return prediction.p90Seconds() - prediction.seconds();
  }

  /**
   * Returns the unexplained work of the running stages that {@code candidate} replaces by stages of
   * the same kind, which probably need it too.
   */
  private static double sumAbandonedOverruns(
      Plan plan, Plan candidate, ExecutionProgress progress) {
    Set<Long> keptIds = candidate.stages().stream().map(Stage::id).collect(Collectors.toSet());
    Set<List<Object>> newKinds =
        candidate.stages().stream()
            .filter(stage -> !progress.stages().containsKey(stage.id()))
            .map(Replanner::classifyWork)
            .collect(Collectors.toSet());
    double seconds = 0;
    for (Stage stage : plan.stages()) {
      DispatchedStage dispatched = progress.stages().get(stage.id());
      if (dispatched != null
          && newKinds.contains(classifyWork(stage))
          && !dispatched.progress().state().isFinal()
          && !keptIds.contains(stage.id())) {

        double overrun =
            dispatched.progress().attainedSeconds() - stage.work().expected().idleSeconds();
        seconds += 2 * Math.max(0, overrun);
      }
    }
    return seconds;
  }

  /**
   * Returns the source and the tables that a stage scans or searches; nothing for a node's stage.
   */
  private static List<Object> classifyWork(Stage stage) {
    return stage.site() instanceof Site.Server server
        ? List.of(
            server.source(),
            stage.work().prior().pageReads().stream()
                .map(reads -> List.of(reads.table(), reads.access() == PageReads.Access.INDEX))
                .collect(Collectors.toSet()))
        : List.of();
  }
}
