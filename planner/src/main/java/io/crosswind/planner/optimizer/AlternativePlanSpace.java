package io.crosswind.planner.optimizer;

import com.google.common.base.Suppliers;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The plans of a query and of one rewritten form of it, which is planned only if it can win. */
final class AlternativePlanSpace implements PlanSpace {
  private final PlanSpace original;
  private final Supplier<Optional<PlanSpace>> rewrittenSupplier;
  private final Predicate<Plan> canImprove;
  private final boolean isRandom;
  private @Nullable PlanSpace rewritten;

  /**
   * @param rewrittenFactory is called at most once; it returns empty if the rewrite does not apply
   * @param canImprove tests the best plan of {@code original}
   */
  AlternativePlanSpace(
      PlanSpace original,
      Supplier<Optional<PlanSpace>> rewrittenFactory,
      Predicate<Plan> canImprove,
      boolean isRandom) {
    this.original = original;
    this.rewrittenSupplier = Suppliers.memoize(rewrittenFactory::get);
    this.canImprove = canImprove;
    this.isRandom = isRandom;
  }

  @Override
  public synchronized Plan choosePlan(
      CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    Plan plan = original.choosePlan(costModel, progress, random);
    if (isRandom ? random.nextBoolean() : !canImprove.test(plan)) {
      return plan;
    }
    rewritten = rewrittenSupplier.get().orElse(null);
    if (rewritten == null) {
      return plan;
    }
    Plan alternative = rewritten.choosePlan(costModel, progress, random);
    return isRandom
            || costModel.predictPlan(alternative, progress).objectiveSeconds()
                < costModel.predictPlan(plan, progress).objectiveSeconds()
        ? alternative
        : plan;
  }

  /** A space leaves a plan that it did not choose as it is. */
  @Override
  public synchronized Plan reestimatePlan(
      Plan plan, CostModel costModel, ExecutionProgress progress) {
    Plan reestimated = original.reestimatePlan(plan, costModel, progress);
    return rewritten == null
        ? reestimated
        : rewritten.reestimatePlan(reestimated, costModel, progress);
  }
}
