package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.optimizer.step.ObservationHistory.StepSeconds;
import io.crosswind.planner.optimizer.step.ObservationHistory.StepSite;
import io.crosswind.planner.optimizer.step.ObservationHistory.WorkFamily;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.StageProgress.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Corrects the idle seconds of steps by the service that this query's stages have received.
 *
 * <p>Time that the load and link models do not explain is work. The same step needs it on a replica
 * or another node too, and another step of its family probably does, so an overrun alone never
 * makes an untried plan look faster than the running one.
 */
final class ObservedWork {
  private final ObservationHistory history;
  private final CostModel costModel;
  private final Map<StepSite, Double> remainingFractions = new HashMap<>();

  private record SiteWork(double totalSeconds, double remainingSeconds) {}

  ObservedWork(ObservationHistory history, CostModel costModel) {
    this.history = history;
    this.costModel = costModel;
  }

  /**
   * Returns the idle seconds of the largest partition of the step or operator with {@code key}.
   *
   * @param stagesBySite its dispatched stages
   */
  double findIdleSeconds(
      long key,
      @Nullable WorkFamily family,
      double prior,
      double learned,
      Map<Site, List<DispatchedStage>> stagesBySite) {
    var costliest = family == null ? null : history.costliestSteps.get(family);
    double inherited =
        costliest == null || costliest.getKey() == key
            ? learned
            : inheritExcess(costliest.getValue(), prior, learned);
    if (stagesBySite.isEmpty()) {
      return Math.max(inherited, history.idleSecondsByKey.getOrDefault(key, 0.0));
    }
    boolean hasStarted =
        stagesBySite.values().stream()
            .flatMap(List::stream)
            .anyMatch(stage -> stage.progress().executionSeconds() > 0);
    double observed = observeStages(key, hasStarted ? learned : inherited, stagesBySite);
    if (!hasStarted) {
      return observed;
    }
    history.idleSecondsByKey.put(key, observed);
    if (family != null) {
      history.costliestSteps.merge(
          family,
          Map.entry(key, new StepSeconds(prior, learned, observed)),
          (old, current) ->
              old.getKey() == key
                      || observed - prior > old.getValue().observed() - old.getValue().prior()
                  ? current
                  : old);
    }
    return observed;
  }

  /** Returns the part of a step's work at {@code site} that is left, after its idle seconds. */
  double getRemainingFraction(long key, Site site) {
    return remainingFractions.getOrDefault(new StepSite(key, site), 1.0);
  }

  /**
   * A shape that has never run takes the whole excess of {@code known}, and a learned one only this
   * query's surprise. A shorter step takes it in proportion, because it reads fewer rows.
   */
  private static double inheritExcess(StepSeconds known, double prior, double learned) {
    double reference = learned == prior ? known.prior() : known.learned();
    double excess = known.observed() - reference;
    return excess <= 0
        ? learned
        : learned + excess * (learned < reference ? learned / reference : 1);
  }

  private double observeStages(
      long key, double learned, Map<Site, List<DispatchedStage>> stagesBySite) {
    double largestPrior =
        stagesBySite.values().stream().mapToDouble(ObservedWork::sumPriorSeconds).max().orElse(0);
    // Partitions differ in their rows, so a fast one says nothing about the others.
    double observed = stagesBySite.size() > 1 ? learned : 0;
    for (Map.Entry<Site, List<DispatchedStage>> entry : stagesBySite.entrySet()) {
      SiteWork work =
          estimateSiteWork(entry.getValue(), largestPrior == 0 ? 0 : learned / largestPrior);
      remainingFractions.put(
          new StepSite(key, entry.getKey()),
          work.remainingSeconds() / Math.max(work.totalSeconds(), Double.MIN_NORMAL));
      observed = Math.max(observed, work.totalSeconds());
    }
    return observed;
  }

  /** Finished chunks give the ratio to statistics for the others, in place of {@code ratio}. */
  private SiteWork estimateSiteWork(List<DispatchedStage> stages, double ratio) {
    List<DispatchedStage> finished =
        stages.stream().filter(stage -> stage.progress().state() == State.FINISHED).toList();
    double totalSeconds = finished.stream().mapToDouble(this::getAttainedSeconds).sum();
    double finishedPrior = sumPriorSeconds(finished);
    double knownRatio =
        totalSeconds > 0 && finishedPrior > 0 ? totalSeconds / finishedPrior : ratio;
    double remainingSeconds = 0;
    double startedPrior = 0;
    double startedSeconds = 0;
    double unstartedPrior = 0;
    for (DispatchedStage stage : stages) {
      double prior = stage.stage().work().prior().idleSeconds();
      if (stage.progress().state() == State.RUNNING) {
        double attained = getAttainedSeconds(stage);
        double remaining = RemainingWork.estimateIdleSeconds(knownRatio * prior, attained);
        remainingSeconds += remaining;
        startedSeconds += attained + remaining;
        startedPrior += prior;
      } else if (stage.progress().state() != State.FINISHED) {
        unstartedPrior += prior;
      }
    }
    double unstartedSeconds =
        unstartedPrior
            * (finished.isEmpty() && startedPrior > 0 ? startedSeconds / startedPrior : knownRatio);
    return new SiteWork(
        totalSeconds + startedSeconds + unstartedSeconds, remainingSeconds + unstartedSeconds);
  }

  private double getAttainedSeconds(DispatchedStage stage) {
    return RemainingWork.getAttainedSeconds(costModel, stage.stage(), stage.progress());
  }

  private static double sumPriorSeconds(List<DispatchedStage> stages) {
    return stages.stream().mapToDouble(stage -> stage.stage().work().prior().idleSeconds()).sum();
  }
}
