package io.crosswind.planner.search;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.physical.UnpushedCondition;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The plans of {@code delegate}, with the node stages of excluded nodes moved to the coordinator.
 */
public record RestrictedPlanSpace(PlanSpace delegate, Predicate<String> isNodeExcluded)
    implements PlanSpace {

  @Override
  public Plan choosePlan(CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    return restrictPlan(delegate.choosePlan(costModel, progress, random), costModel, progress);
  }

  @Override
  public List<Plan> listRivals(
      Plan plan, Stage late, boolean keepsShape, CostModel costModel, ExecutionProgress progress) {
    return delegate.listRivals(plan, late, keepsShape, costModel, progress).stream()
        .map(rival -> restrictPlan(rival, costModel, progress))
        .toList();
  }

  @Override
  public List<UnpushedCondition> listUnpushedConditions() {
    return delegate.listUnpushedConditions();
  }

  @Override
  public void recordRace(Stage loser, double overrunFactor, Plan winner) {
    delegate.recordRace(loser, overrunFactor, winner);
  }

  private Plan restrictPlan(Plan plan, CostModel costModel, ExecutionProgress progress) {
    String coordinator = costModel.getCoordinatorNode();
    List<Site> excluded =
        plan.stages().stream()
            .map(Stage::site)
            .distinct()
            .filter(site ->
                site instanceof Site.Node
                    && !site.node().equals(coordinator)
                    && isNodeExcluded.test(site.node()))
            .toList();
    if (excluded.isEmpty()) {
      return plan;
    }

    Plan moved =
        progress.bindPlan(
            plan.mapSites(site -> excluded.contains(site) ? new Site.Node(coordinator, 0) : site));
    Map<Long, Stage> stagesById = new LinkedHashMap<>();
    moved.stages().forEach(stage -> stagesById.putIfAbsent(stage.id(), stage));
    return new Plan(List.copyOf(stagesById.values()), moved.result());
  }

  @Override
  public Plan reestimatePlan(Plan plan, CostModel costModel, ExecutionProgress progress) {
    return delegate.reestimatePlan(plan, costModel, progress);
  }

  @Override
  public List<WorkModel.Sample> measureWork(
      Plan plan, CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    return delegate.measureWork(plan, costModel, progress, random);
  }

  @Override
  public void recordGuardFailure(long guardId) {
    delegate.recordGuardFailure(guardId);
  }
}
