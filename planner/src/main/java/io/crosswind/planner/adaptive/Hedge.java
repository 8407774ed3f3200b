package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.CostModel;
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

/**
 * A second plan to run beside the current one, because a statement is late for no known cause. The
 * cause is either its work, which a replica has too, or its server, such as a lock or a stopped
 * backend. Only a race tells which.
 *
 * @param reason the expected and the observed time of the late statement
 * @param idleSeconds the expected work at the second server
 * @param lateSeconds the work that the late statement had received
 */
public record Hedge(ServerMove move, String reason, double idleSeconds, double lateSeconds) {
  private static final double MIN_LATENESS_FACTOR = 1.5;
  private static final double LATENESS_DEVIATION_COUNT = 2.5;
  private static final double MIN_LATENESS_SECONDS = 0.1;

  /** Returns a hedge for the first late statement whose source has another usable copy. */
  public static Optional<Hedge> findHedge(
      Plan plan, Predicate<Plan> isAllowed, ExecutionProgress progress, CostModel costModel) {
    if (plan.stages().stream().anyMatch(stage -> hasSurplusRows(stage, progress))) {
      return Optional.empty();
    }
    for (Stage stage : plan.stages()) {
      DispatchedStage dispatched = progress.stages().get(stage.id());
      if (dispatched != null
          && stage.site() instanceof Site.Server origin
          && costModel.listServers(origin.source()).size() > 1
          && isLate(dispatched, costModel)) {
        // A copy that needs longer than the statement has already taken is unlikely to win.
        double maxSeconds =
            costModel.predictPlan(plan, progress).seconds()
                + 2 * dispatched.progress().executionSeconds();
        return ServerMove.streamMoves(plan, origin, progress, costModel)
            .filter(move -> isAllowed.test(move.plan()) && move.prediction().seconds() < maxSeconds)
            .min(Comparator.comparingDouble(move -> move.prediction().objectiveSeconds()))
            .map(move -> createHedge(plan, move, dispatched));
      }
    }
    return Optional.empty();
  }

  private static Hedge createHedge(Plan plan, ServerMove move, DispatchedStage late) {
    return new Hedge(
        move,
        String.format(
            Locale.ROOT,
            "stage at %s: expected %.0f ms of work, observed %.0f ms; also run on %s",
            move.origin().server(),
            late.stage().work().expected().idleSeconds() * 1e3,
            late.progress().attainedSeconds() * 1e3,
            move.target().server()),
        plan.stages().stream()
            .filter(stage -> stage.site().equals(move.origin()))
            .mapToDouble(stage -> stage.work().expected().idleSeconds())
            .sum(),
        late.progress().attainedSeconds());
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
    return stage.progress().state() == StageProgress.State.RUNNING
        && RemainingWork.getAttainedSeconds(costModel, stage.stage(), stage.progress())
            > factor * work.expected().idleSeconds() + MIN_LATENESS_SECONDS
        && !costModel.correctWork(work.shape(), work.prior()).equals(work.prior());
  }

  private static boolean hasSurplusRows(Stage stage, ExecutionProgress progress) {
    DispatchedStage dispatched = progress.stages().get(stage.id());
    return dispatched != null
        && (double) dispatched.progress().rowCount()
            > ValidityRanges.computeMaxRowCount(stage.work().expected().rowCount());
  }
}
