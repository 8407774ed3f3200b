package io.crosswind.planner.search;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.PassDivider;
import io.crosswind.planner.plan.Plan;
import java.util.random.RandomGenerator;

/** The plans of {@code delegate}, in {@code passCount} passes; see {@link PassDivider}. */
record MultiPassPlanSpace(PlanSpace delegate, int passCount) implements PlanSpace {

  @Override
  public Plan choosePlan(CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    return progress.bindPlan(
        PassDivider.dividePlan(delegate.choosePlan(costModel, progress, random), passCount));
  }

  @Override
  public void recordGuardFailure(long guardId) {
    delegate.recordGuardFailure(guardId);
  }
}
