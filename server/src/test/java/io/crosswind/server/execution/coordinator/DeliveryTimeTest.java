package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.crosswind.planner.plan.WorkEstimate;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveryTimeTest {
  @Test
  void secondCopyTakesItsBytesOverTheNearestNodesLink() {
    var builder = ClusterState.builder();
    List.of("a", "b", "c").forEach(node -> builder.addNode(node, node, LoadState.of(4, 4, 1)));
    ClusterState state =
        builder
            .addSymmetricLink("a", "b", LinkState.of(0.04, 5e5))
            .addSymmetricLink("a", "c", LinkState.of(0.2, 1e5))
            .build();
    Stage stage =
        Stage.create(
            new Site.Node("a", 0),
            new Operation.LocalSql("SELECT"),
            List.of(),
            1,
            new WorkEstimate(
                0, new WorkEstimate.Work(1e5, 5e6 / state.compressionRatio(), 1), 0.7));
    var plan =
        new Plan(
            List.of(stage),
            new Input(
                List.of(stage.id()), Projection.ofAllColumns(1), List.of(), false, List.of()));
    assertThat(
            DeliveryTime.predictCopySeconds(
                plan, new ClusterCostModel("a", state, new WorkModel())))
        .isBetween(10.0, 11.0);
  }
}
