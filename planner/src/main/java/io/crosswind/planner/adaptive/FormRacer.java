package io.crosswind.planner.adaptive;

import com.google.common.collect.Maps;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.search.PlanSpace;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Takes an {@link Overrun} as evidence against the statement's form, and finds the rival to race.
 * All times are seconds since the execution started.
 */
public final class FormRacer {
  private static final int MAX_RACE_COUNT = 4;

  /**
   * While no rival is cheap enough, the search repeats each time that the query is this much older.
   */
  private static final double SEARCH_BACKOFF_FACTOR = 1.25;

  /** The chunks of a scan show its remaining time, of which a rival must save this share. */
  private static final double MIN_SAVED_SHARE = 0.5;

  private final PlanSpace planSpace;

  /** The added statements of each race so far. */
  private final Set<Set<String>> triedStatements = new HashSet<>();

  private double nextSearchSeconds;

  public FormRacer(PlanSpace planSpace) {
    this.planSpace = planSpace;
  }

  /**
   * Starts a race if a statement overruns and a rival is expected to overtake it.
   *
   * @param keepsShape whether rows may have left, so that only a statement's form may change
   * @param raceStarter starts a race, and returns false if it may not
   */
  public void reviewStatements(
      Plan plan,
      boolean keepsShape,
      ExecutionProgress progress,
      CostModel costModel,
      double elapsedSeconds,
      Predicate<FormRace> raceStarter) {
    if (triedStatements.size() >= MAX_RACE_COUNT
        || elapsedSeconds < nextSearchSeconds
        || findOverrun(plan, progress, costModel).isEmpty()) {
      return;
    }
    Plan running =
        planSpace
            .reestimatePlan(plan, costModel, progress)
            .mapStages(stage -> removeOwnTimes(stage, progress));
    Overrun overrun = findOverrun(running, progress, costModel).orElse(null);
    if (overrun == null) {
      return;
    }
    nextSearchSeconds = SEARCH_BACKOFF_FACTOR * elapsedSeconds;
    double remainingSeconds = costModel.predictPlan(running, progress).seconds();
    // Without progress to extrapolate, a rival is due once the overrun has cost two thirds of it.
    double maxRivalSeconds =
        overrun.finishedFraction() > 0
            ? (1 - MIN_SAVED_SHARE) * remainingSeconds
            : remainingSeconds + overrun.elapsedSeconds() / 2;
    ExecutionProgress others = removeFragment(progress, overrun.stage().work().logicalKey());
    List<FormRace> races =
        planSpace.listRivals(running, overrun.stage(), keepsShape, costModel, progress).stream()
            .filter(
                rival -> !others.repeatsFinishedWork(rival) && !progress.restartsStatement(rival))
            .map(rival ->
                new FormRace(running, overrun, rival, costModel.predictPlan(rival, progress)))
            .filter(race -> race.prediction().seconds() < maxRivalSeconds)
            .sorted(Comparator.comparingDouble(race -> race.prediction().objectiveSeconds()))
            .toList();
    for (FormRace race : races) {
      Set<String> statements = listTexts(race.listAddedStatements());
      if (!triedStatements.contains(statements) && raceStarter.test(race)) {
        triedStatements.add(statements);
        return;
      }
    }
  }

  /** A saturated server is left alone, because a rival would only queue there. */
  private static Optional<Overrun> findOverrun(
      Plan plan, ExecutionProgress progress, CostModel costModel) {
    return plan.stages().stream()
        .flatMap(stage -> Overrun.measureStage(stage, progress, costModel).stream())
        .filter(overrun -> !costModel.getLoad(overrun.stage().site()).isSaturated())
        .max(Comparator.comparingDouble(Overrun::projectSeconds));
  }

  /**
   * A scan's chunks have corrected the time of {@code reestimated}, which hides their overrun. A
   * surplus of rows explains only the time to send them, because each chunk may repeat its groups.
   */
  private static Stage removeOwnTimes(Stage reestimated, ExecutionProgress progress) {
    DispatchedStage dispatched = progress.stages().get(reestimated.id());
    if (dispatched == null || dispatched.progress().scan() == null) {
      return reestimated;
    }
    Work work = reestimated.work().expected();
    double explainedSeconds =
        dispatched.stage().work().expected().cpuSeconds()
            + WorkFormulas.estimateOutputSeconds(work.rowCount(), reestimated.columnCount());
    return reestimated.withWork(
        reestimated
            .work()
            .withExpected(work.withCpuSeconds(Math.min(work.cpuSeconds(), explainedSeconds))));
  }

  private static ExecutionProgress removeFragment(ExecutionProgress progress, long logicalKey) {
    return new ExecutionProgress(
        Maps.filterValues(
            progress.stages(), each -> each.stage().work().logicalKey() != logicalKey),
        progress.generations(),
        progress.closedSites(),
        progress.excludedServers());
  }

  private static Set<String> listTexts(List<Stage> statements) {
    return statements.stream()
        .map(stage -> ((Operation.SourceSql) stage.operation()).sql())
        .collect(Collectors.toSet());
  }
}
