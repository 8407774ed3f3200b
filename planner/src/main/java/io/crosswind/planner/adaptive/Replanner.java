package io.crosswind.planner.adaptive;

import static java.util.Comparator.comparingDouble;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.search.PlanSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Compares one execution's plan with the best alternative, and acts on their {@link Comparison}.
 * All times are seconds since the execution started.
 */
public final class Replanner {
  private static final int MAX_FORCED_SWITCH_COUNT = 6;

  /**
   * A stalled statement is hedged again after this time, plus half of the query's age at its last
   * hedge.
   */
  private static final double HEDGE_RETRY_SECONDS = 15;

  private final PlanSpace planSpace;
  private final RandomGenerator random;
  private final boolean forceSwitches;
  private final ReviewSchedule schedule;
  private @Nullable Set<Long> pinnedStageIds;
  private @Nullable Plan reestimatedPlan;
  private boolean mayHedge = true;
  private double nextHedgeSeconds;
  private int switchCount;

  /**
   * With {@code forceSwitches}, every finished stage causes a switch to whatever plan is chosen.
   */
  public Replanner(PlanSpace planSpace, RandomGenerator random, boolean forceSwitches) {
    this.planSpace = planSpace;
    this.random = random;
    this.forceSwitches = forceSwitches;
    schedule = new ReviewSchedule(forceSwitches);
  }

  public ReviewSchedule getSchedule() {
    return schedule;
  }

  /** Restricts switches to moves of a server that keep these producers of the result. */
  public void pinStages(Set<Long> stageIds) {
    pinnedStageIds = stageIds;
  }

  /**
   * Returns the switch to make at this safe point, if any.
   *
   * @param hedgeStarter starts a hedge, and returns false if it may not; it succeeds again only for
   *     a statement that has yielded nothing
   */
  public Optional<PlanSwitch> reviewPlan(
      Plan plan,
      ExecutionProgress progress,
      CostModel costModel,
      double elapsedSeconds,
      Predicate<Hedge> hedgeStarter) {
    Plan current =
        reestimatedPlan != null && reestimatedPlan.result().equals(plan.result())
            ? reestimatedPlan
            : plan;
    mayHedge =
        nextHedgeSeconds == 0
            || (elapsedSeconds > nextHedgeSeconds
                && hasSilentStatement(current, progress, costModel));
    boolean hasRowViolation = schedule.hasRowViolation();
    Optional<String> reason =
        schedule.findReason(
            costModel.predictPlan(current, progress),
            mayHedge && Hedge.hasLateStatement(current, progress, costModel),
            elapsedSeconds);
    if (reason.isEmpty()) {
      return Optional.empty();
    }
    reestimatedPlan = planSpace.reestimatePlan(plan, costModel, progress);
    Prediction remainder = costModel.predictPlan(reestimatedPlan, progress);
    schedule.recordSearch(remainder, elapsedSeconds);
    if (remainder.seconds() < 2 * Comparison.REPORT_AGE_SECONDS && !forceSwitches) {
      return Optional.empty();
    }
    Optional<PlanSwitch> planSwitch =
        findSwitch(
            reestimatedPlan,
            remainder,
            progress,
            costModel,
            reason.get(),
            hedge -> {
              boolean hasStarted = hedgeStarter.test(hedge);
              if (hasStarted) {
                nextHedgeSeconds = 1.5 * elapsedSeconds + HEDGE_RETRY_SECONDS;
              }
              return hasStarted;
            },
            best -> schedule.confirmSwitch(plan, best, elapsedSeconds) || hasRowViolation);
    if (planSwitch.isPresent()) {
      switchCount++;
      schedule.expectRemainder(planSwitch.get().prediction(), elapsedSeconds);
    }
    return planSwitch;
  }

  private Optional<PlanSwitch> findSwitch(
      Plan plan,
      Prediction remainder,
      ExecutionProgress progress,
      CostModel costModel,
      String reason,
      Predicate<Hedge> hedgeStarter,
      Predicate<Optional<Comparison>> isConfirmed) {
    boolean isForced = forceSwitches && switchCount < MAX_FORCED_SWITCH_COUNT;

    Set<Long> pinnedIds = pinnedStageIds;
    List<ServerMove> moves =
        ServerMove.listMoves(
            plan, pinnedIds == null ? Set.of() : pinnedIds, remainder, progress, costModel);
    List<Plan> candidates = new ArrayList<>(Lists.transform(moves, ServerMove::plan));
    if (pinnedIds == null) {
      candidates.add(planSpace.choosePlan(costModel, progress, random));
    }
    Set<Long> endingIds = RemainingWork.findEndingStages(plan, progress, costModel);
    List<Comparison> comparisons =
        candidates.stream()
            .filter(each -> !each.result().equals(plan.result()))
            .filter(each -> isForced || !progress.repeatsFinishedWork(each, endingIds))
            .filter(each -> isForced || !progress.restartsStatement(each))
            .map(each ->
                Comparison.comparePlans(plan, remainder, each, progress, costModel, switchCount))
            .toList();
    if (isForced) {
      return Streams.findLast(comparisons.stream()).map(each -> each.toSwitch(plan, reason));
    }
    Optional<Comparison> best =
        comparisons.stream()
            .filter(each -> each.computeSurplusSeconds() > 0)
            .max(comparingDouble(Comparison::computeSurplusSeconds));
    if (mayHedge && best.filter(Comparison::repaysLostWork).isEmpty()) {
      Optional<Hedge> hedge = Hedge.findHedge(plan, remainder, moves, progress, costModel, reason);
      if (hedge.filter(hedgeStarter).isPresent()) {

        return Optional.empty();
      }
    }
    return isConfirmed.test(best)
        ? best.map(each -> each.toSwitch(plan, reason))
        : Optional.empty();
  }

  /** Returns whether a late statement has yielded no row. */
  private static boolean hasSilentStatement(
      Plan plan, ExecutionProgress progress, CostModel costModel) {
    return progress.stages().values().stream()
        .anyMatch(each ->
            each.progress().state() == StageProgress.State.RUNNING
                && each.progress().rowCount() == 0
                && each.stage().site() instanceof Site.Server server
                && Hedge.findLateSeconds(plan, server, progress, costModel) > 0);
  }
}
