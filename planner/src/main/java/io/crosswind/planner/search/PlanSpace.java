package io.crosswind.planner.search;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.physical.UnpushedCondition;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import java.util.List;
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
   * Returns what the stages of a query that has ended have shown of the work model's quantities. It
   * is empty for most runs of a cheap and well-known plan, since this builds the plan again.
   */
  default List<WorkModel.Sample> measureWork(
      Plan plan, CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    return List.of();
  }

  /**
   * Returns bound plans that get the rows of {@code late}, a statement of {@code plan}, another
   * way.
   *
   * @param keepsShape whether only the form of that statement may change
   */
  default List<Plan> listRivals(
      Plan plan, Stage late, boolean keepsShape, CostModel costModel, ExecutionProgress progress) {
    return List.of();
  }

  /**
   * Makes {@link #measureWork} report that {@code loser} took at least {@code overrunFactor} times
   * its estimate, and that {@code winner} overtook it.
   */
  default void recordRace(Stage loser, double overrunFactor, Plan winner) {}

  /**
   * Makes later plans assume less than the {@link Operation.Guard} with this ID, which has failed.
   */
  default void recordGuardFailure(long guardId) {}

  /** May be called once a plan has been chosen. */
  default List<UnpushedCondition> listUnpushedConditions() {
    return List.of();
  }
}
