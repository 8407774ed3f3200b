package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A second plan to run beside the current one, where only a race tells which server ends first.
 *
 * <p>Either a statement is late for no known cause: its work, which a replica has too, or its
 * server, such as a lock. Or its server or its path has slowed down, and a move would win if that
 * lasts but is not predicted to win by the margin of a switch.
 *
 * @param reason the expected and the observed time of the late statement
 * @param idleSeconds the expected work at the second server
 * @param lateSeconds the work that the late statement had received; infinite if load or the path
 *     explains it
 */
public record Hedge(ServerMove move, String reason, double idleSeconds, double lateSeconds) {
  private static final double MIN_LATENESS_FACTOR = 1.5;
  private static final double LATENESS_DEVIATION_COUNT = 2.5;
  private static final double MIN_LATENESS_SECONDS = 0.1;

  private static final double MIN_BLOCKED_SECONDS = 0.5;

  /** How many times slower than the other copy a loaded server must be. */
  private static final double MIN_SLOWDOWN_RATIO = 2.5;

  /**
   * Returns a hedge for the first late or slowed statement whose source has another usable copy.
   *
   * @param isOverdue whether the plan is predicted to miss its planned end by more than its range
   */
  public static Optional<Hedge> findHedge(
      Plan plan,
      Predicate<Plan> isAllowed,
      boolean isOverdue,
      ExecutionProgress progress,
      CostModel costModel) {
    if (plan.stages().stream().anyMatch(stage -> hasSurplusRows(stage, progress))) {
      return Optional.empty();
    }
    for (Stage stage : plan.stages()) {
      DispatchedStage dispatched = progress.stages().get(stage.id());
      if (dispatched == null
          || dispatched.progress().state() != StageProgress.State.RUNNING
          || !(stage.site() instanceof Site.Server origin)
          || costModel.listServers(origin.source()).size() < 2) {
        continue;
      }
      boolean isLate = isLate(dispatched, costModel);
      boolean isBlocked = isOverdue && isBlockedOnPath(dispatched, progress, costModel);
      if (isLate || isBlocked || isSlowed(origin, costModel)) {
        Prediction remainder = costModel.predictPlan(plan, progress);
        // A copy that needs longer than a late statement has already taken is unlikely to win.
        double maxSeconds =
            isLate || isBlocked
                ? remainder.seconds() + 2 * dispatched.progress().executionSeconds()
                : (isOverdue ? remainder.p90Seconds() : remainder.seconds()) - MIN_LATENESS_SECONDS;
        return ServerMove.streamMoves(plan, origin, progress, costModel)
            .filter(move ->
                isAllowed.test(move.plan())
                    && !progress.repeatsFinishedWork(move.plan())
                    && move.prediction().seconds() < maxSeconds)
            .min(Comparator.comparingDouble(move -> move.prediction().objectiveSeconds()))
            .map(move -> createHedge(plan, move, dispatched, isLate));
      }
    }
    return Optional.empty();
  }

  private static Hedge createHedge(
      Plan plan, ServerMove move, DispatchedStage running, boolean isLate) {
    double attainedSeconds = running.progress().attainedSeconds();
    return new Hedge(
        move,
        String.format(
            Locale.ROOT,
            "stage at %s: expected %.0f ms of work, observed %.0f ms, with %.0f ms of load and %.0f ms on the path; also run on %s",
            move.origin().server(),
            running.stage().work().expected().idleSeconds() * 1e3,
            running.progress().executionSeconds() * 1e3,
            Math.max(0, running.progress().executionSeconds() - attainedSeconds) * 1e3,
            running.progress().networkSeconds() * 1e3,
            move.target().server()),
        plan.stages().stream()
            .filter(stage -> stage.site().equals(move.origin()))
            .mapToDouble(stage -> stage.work().expected().idleSeconds())
            .sum(),
        isLate ? attainedSeconds : Double.POSITIVE_INFINITY);
  }

  /** The link model sees no stall while a statement's parameters are being sent. */
  private static boolean isBlockedOnPath(
      DispatchedStage running, ExecutionProgress progress, CostModel costModel) {
    double inputByteCount =
        running.stage().inputs().stream()
            .flatMap(input -> input.producerIds().stream())
            .flatMap(id -> Stream.ofNullable(progress.stages().get(id)))
            .mapToDouble(producer -> (double) producer.progress().byteCount())
            .sum();
    double expectedSeconds =
        costModel.predictStageSeconds(
            running.stage().site(),
            new WorkEstimate.Work(0, (double) running.progress().byteCount(), 0),
            inputByteCount);
    return running.progress().networkSeconds()
        > MIN_LATENESS_FACTOR * expectedSeconds + MIN_BLOCKED_SECONDS;
  }

  private static boolean isSlowed(Site.Server origin, CostModel costModel) {
    double slowdown = costModel.getLoad(origin).computeSlowdown(1);
    return costModel.listServers(origin.source()).stream()
        .anyMatch(
            other -> MIN_SLOWDOWN_RATIO * costModel.getLoad(other).computeSlowdown(1) < slowdown);
  }

  /** Returns whether a statement of the hedge is just as late, so that the cause is its work. */
  public boolean isRefutedBy(Stage stage, StageProgress progress) {
    return stage.site() instanceof Site.Server
        && progress.state() == StageProgress.State.RUNNING
        && progress.attainedSeconds()
            > lateSeconds + MIN_LATENESS_FACTOR * stage.work().expected().idleSeconds();
  }

  /** A shape whose time varies is late only by a larger factor, and an unlearned one never. */
  private static boolean isLate(DispatchedStage stage, CostModel costModel) {
    WorkEstimate work = stage.stage().work();
    double factor =
        Math.max(
            MIN_LATENESS_FACTOR,
            Math.exp(LATENESS_DEVIATION_COUNT * costModel.getWorkLogDeviation(work.shape())));
    WorkEstimate.Work learned = costModel.correctWork(work.shape(), work.prior());
    return RemainingWork.getAttainedSeconds(costModel, stage.stage(), stage.progress())
            > factor * Math.max(work.expected().idleSeconds(), learned.idleSeconds())
                + MIN_LATENESS_SECONDS
        && !learned.equals(work.prior());
  }

  private static boolean hasSurplusRows(Stage stage, ExecutionProgress progress) {
    DispatchedStage dispatched = progress.stages().get(stage.id());
    return dispatched != null
        && (double) dispatched.progress().rowCount()
            > ValidityRanges.computeMaxRowCount(stage.work().expected().rowCount());
  }
}
