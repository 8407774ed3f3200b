package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.Replanner;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.StageProgress.State;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.server.balancing.RebindOffer;
import io.crosswind.server.execution.worker.WorkerReport;
import io.crosswind.server.telemetry.Telemetry;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Moves a statement between a primary and a replica with a higher reported load. */
class LateBinderTest {
  private static final Site.Server PRIMARY = new Site.Server("orders", "primary", "us", 0);
  private static final Site.Server REPLICA = new Site.Server("orders", "replica", "us", 0);

  private final ClusterCostModel model =
      new ClusterCostModel(
          "us",
          ClusterState.builder()
              .addNode("us", "us", LoadState.of(4, 4, 1))
              .addServer(PRIMARY, "us", LoadState.of(1, 4, 1), LinkState.of(0.002, 1e8))
              .addServer(REPLICA, "us", LoadState.of(1, 4, 12), LinkState.of(0.002, 1e8))
              .build(),
          new WorkModel());
  private final StageGraph graph = new StageGraph("us");
  private final LateBinder binder =
      new LateBinder(graph, Reflection.newProxy(Telemetry.class, (_, _, _) -> model));
  private Plan plan = createPlan();

  @Test
  void doesNotRepeatAMoveThatAReviewHasUndone() {
    adoptSwitch(offerMove(REPLICA).orElseThrow());
    StageEntry entry = graph.listPlanStages().getFirst();
    var running = new StageProgress(State.RUNNING, 0, 0, 0, 0, 0.1, 0);
    entry.applyStatus(new WorkerReport.StageStatus(entry.number, running, 0, null), 0);
    adoptSwitch(
        new Replanner((_, _, _) -> plan, () -> 0, false)
            .reviewPlan(plan, graph.getProgress(0), model, 1, _ -> false)
            .orElseThrow());

    assertThat(plan.listServers()).extracting(Site::getName).containsExactly("primary");
    assertThat(offerMove(REPLICA)).isEmpty();
  }

  @Test
  void movesAQueuedStatementUpToThreeTimes() {
    for (Site.Server target : List.of(REPLICA, PRIMARY, REPLICA)) {
      adoptSwitch(offerMove(target).orElseThrow());
    }
    assertThat(offerMove(PRIMARY)).isEmpty();
  }

  private Optional<PlanSwitch> offerMove(Site.Server target) {
    return binder.findSwitch(
        plan, new RebindOffer(1, plan.listServers().iterator().next(), target));
  }

  private void adoptSwitch(PlanSwitch planSwitch) {
    plan = planSwitch.plan();
    graph.adoptPlan(plan, planSwitch.prediction());
  }

  private static Plan createPlan() {
    Stage stage =
        Stage.create(
            PRIMARY,
            new Operation.SourceSql("SELECT 1", List.of()),
            List.of(),
            1,
            new WorkEstimate(0, new WorkEstimate.Work(100, 1_000, 1), 0.1));
    return new Plan(
        List.of(stage),
        new Input(List.of(stage.id()), Projection.ofAllColumns(1), List.of(), false, List.of()));
  }
}
