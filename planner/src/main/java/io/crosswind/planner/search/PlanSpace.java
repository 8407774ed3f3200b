package io.crosswind.planner.search;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import java.util.random.RandomGenerator;

/** The valid plans of one query. It is built once and searched again at each replanning. */
public interface PlanSpace {
  /**
   * Returns the bound plan with the lowest predicted cost, with the stages in {@code progress}
   * costed at what is left of them and their observed row counts in place of estimates.
   *
   * @param random breaks near-ties, and makes every choice if {@code randomPlanSeed} is set
   */
  Plan choosePlan(CostModel costModel, ExecutionProgress progress, RandomGenerator random);

  /**
   * Returns a plan that this space chose, with estimates that follow from the rows observed so far.
   */
  default Plan reestimatePlan(Plan plan, CostModel costModel, ExecutionProgress progress) {
    return plan;
  }

  /**
   * Makes later plans assume less than the {@link Operation.Guard} with this ID, which has failed.
   */
  default void recordGuardFailure(long guardId) {}
}
