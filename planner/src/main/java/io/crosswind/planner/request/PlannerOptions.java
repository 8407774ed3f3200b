package io.crosswind.planner.request;

import io.crosswind.planner.cost.AssumedConditions;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Options that make the planner take plans that it would not choose: for tests, for workarounds and
 * for retries.
 *
 * @param disabledRewrites names of rewrites to skip; {@code all} leaves the fallback plan
 * @param randomPlanSeed if not 0, every choice between valid plans is random with this seed. A
 *     negative one also has {@link ForcedMechanism}s.
 * @param forceSwitches whether the coordinator switches to a random plan at each safe point
 * @param assumedConditions replace the measured ones; off by default, because only a test knows
 *     better ones. See journal/cost-oracle.md.
 * @param passCount above 1 if the query exceeds the spill space: the passes over the sources in
 *     which its largest partitioned operator runs
 */
public record PlannerOptions(
    Set<String> disabledRewrites,
    long randomPlanSeed,
    boolean forceSwitches,
    AssumedConditions assumedConditions,
    int passCount) {
  public static final PlannerOptions DEFAULT = new PlannerOptions(Set.of(), 0, false);

  public PlannerOptions(Set<String> disabledRewrites, long randomPlanSeed, boolean forceSwitches) {
    this(disabledRewrites, randomPlanSeed, forceSwitches, AssumedConditions.NONE);
  }

  public PlannerOptions(
      Set<String> disabledRewrites,
      long randomPlanSeed,
      boolean forceSwitches,
      AssumedConditions assumedConditions) {
    this(disabledRewrites, randomPlanSeed, forceSwitches, assumedConditions, 1);
  }

  public boolean isForced(ForcedMechanism mechanism) {
    return randomPlanSeed < 0 && (-randomPlanSeed & mechanism.getBit()) != 0;
  }

  public Set<ForcedMechanism> listForcedMechanisms() {
    return Stream.of(ForcedMechanism.values()).filter(this::isForced).collect(Collectors.toSet());
  }

  public PlannerOptions withPassCount(int newPassCount) {
    return new PlannerOptions(
        disabledRewrites, randomPlanSeed, forceSwitches, assumedConditions, newPassCount);
  }

  /** Returns whether the plan ignores the measured costs, as only a test asks. */
  public boolean isTestPlan() {
    return randomPlanSeed != 0 || forceSwitches || !assumedConditions.isEmpty();
  }

  /** Returns whether the models may learn from the plan: passes and the fallback are atypical. */
  public boolean allowsLearning() {
    return !isTestPlan() && passCount == 1 && !disabledRewrites.contains(Rewrite.ALL);
  }

  /** Returns whether the plan is not the planner's own choice. */
  public boolean isPlanForced() {
    return !equals(DEFAULT);
  }
}
