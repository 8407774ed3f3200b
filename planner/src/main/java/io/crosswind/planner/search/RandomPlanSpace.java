package io.crosswind.planner.search;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.dataflow.Observations;
import io.crosswind.planner.physical.Chooser;
import io.crosswind.planner.physical.LogicalQuery;
import io.crosswind.planner.physical.PlanBuilder;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import java.util.Arrays;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws every decision at random, so that differential tests reach every valid plan. */
public final class RandomPlanSpace implements PlanSpace {
  private final LogicalQuery query;

  public RandomPlanSpace(LogicalQuery query) {
    this.query = query;
  }

  @Override
  public synchronized Plan choosePlan(
      CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    Map<String, Site.Server> servers =
        new ServerSelector(query.listSources(), costModel, progress, random).chooseRandomServers();
    Chooser chooser =
        (_, costs) -> {
          // An option above UNCOSTED, such as a product where a join exists, is a last resort.
          double maxCost = Math.max(Chooser.UNCOSTED, Arrays.stream(costs).min().orElseThrow());
          int[] valid =
              IntStream.range(0, costs.length)
                  .filter(each -> costs[each] != Chooser.INVALID && !(costs[each] > maxCost))
                  .toArray();
          return valid[random.nextInt(valid.length)];
        };
    // Only a switch takes a source's join apart.
    LogicalQuery variant =
        !progress.stages().isEmpty() && query.hasSourceJoin() && random.nextInt(4) == 0
            ? query.withoutSourceJoins()
            : query;
    return progress.bindPlan(
        new PlanBuilder(variant, costModel, servers, new Observations(progress), chooser)
            .buildPlan()
            .getPlan());
  }

  @Override
  public synchronized void recordGuardFailure(long guardId) {
    query.recordGuardFailure(guardId);
  }
}
