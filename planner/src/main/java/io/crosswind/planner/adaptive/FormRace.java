package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.StatementForm;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A plan that gets the rows of a statement in another way, at the same server, and runs beside that
 * statement because no model explains its {@code overrun}.
 */
public record FormRace(Plan running, Overrun overrun, Plan rival, Prediction prediction)
    implements Race {
  /** A rival that overruns too is still given this share of the late statement's time. */
  private static final double MIN_TRIAL_SHARE = 0.25;

  @Override
  public Site origin() {
    return overrun.stage().site();
  }

  /** The first partition to overrun may well be the first to finish. */
  @Override
  public List<Site> listAwaitedSites() {
    return running.stages().stream()
        .filter(stage -> stage.work().logicalKey() == overrun.stage().work().logicalKey())
        .map(Stage::site)
        .toList();
  }

  @Override
  public String reason() {
    return String.format(
        Locale.ROOT,
        "statement at %s: %.1f times its estimate after %.0f ms; also run %s",
        origin().getName(),
        overrun.factor(),
        overrun.elapsedSeconds() * 1e3,
        listAddedStatements().stream()
            .filter(stage -> stage.work().logicalKey() == overrun.stage().work().logicalKey())
            .map(stage -> StatementForm.classifyStage(stage).getDescription())
            .findFirst()
            .orElse("with other keys or joins"));
  }

  @Override
  public double sumIdleSeconds() {
    return listAddedStatements().stream()
        .mapToDouble(stage -> stage.work().expected().cpuSeconds())
        .sum();
  }

  /**
   * The rival wins once its statements have finished and the rest of it is predicted to end first.
   * It loses if they overrun too, or if the late fragment finishes.
   */
  @Override
  public Outcome judgeRace(ExecutionProgress progress, CostModel costModel) {
    List<Stage> added = listAddedStatements();
    if (running.stages().stream()
        .filter(stage -> stage.work().logicalKey() == overrun.stage().work().logicalKey())
        .allMatch(stage -> isFinished(stage, progress))) {
      return Outcome.LOST;
    }
    if (added.stream().allMatch(stage -> isFinished(stage, progress))) {
      return costModel.predictPlan(rival, progress).seconds()
              < costModel.predictPlan(running, progress).seconds()
          ? Outcome.WON
          : Outcome.UNDECIDED;
    }
    return added.stream()
            .flatMap(stage -> Overrun.measureStage(stage, progress, costModel).stream())
            .anyMatch(each -> each.elapsedSeconds() > MIN_TRIAL_SHARE * overrun.projectSeconds())
        ? Outcome.LOST
        : Outcome.UNDECIDED;
  }

  /** Returns the late statement's time over its estimate, at least as of {@code progress}. */
  public double measureOverrunFactor(ExecutionProgress progress, CostModel costModel) {
    return Overrun.measureStage(overrun.stage(), progress, costModel)
        .map(now -> now.factor() * (now.finishedFraction() > 0 ? 1 : 2))
        .orElse(overrun.factor());
  }

  List<Stage> listAddedStatements() {
    Set<Long> runningIds = running.stages().stream().map(Stage::id).collect(Collectors.toSet());
    return rival.stages().stream()
        .filter(stage -> stage.site() instanceof Site.Server && !runningIds.contains(stage.id()))
        .toList();
  }

  private static boolean isFinished(Stage stage, ExecutionProgress progress) {
    DispatchedStage dispatched = progress.stages().get(stage.id());
    return dispatched != null && dispatched.progress().state() == StageProgress.State.FINISHED;
  }
}
