package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.StageProgress.State;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.server.execution.stream.StreamStatus;
import io.crosswind.server.execution.worker.WorkerReport;
import io.crosswind.server.query.StageReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A stage has run for 2 s, and after 10 s a tenth of its 100 MB has reached the coordinator. */
class ExecutionSummaryTest {
  private static final Site.Server SERVER = new Site.Server("orders", "orders", "eu", 0);

  @Test
  void countsAnIncompleteTransferAsNetworkTime() {
    StageReport report = createReport(State.FINISHED);

    assertThat(report.networkMs()).isEqualTo(8_000);
    assertThat(report.backlogMs()).isZero();
  }

  @Test
  void reportsTheWorkOfARunningStageThatIsAheadOfItsTransfer() {
    StageReport report = createReport(State.RUNNING);

    assertThat(report.sourceMs()).isEqualTo(2_000);
    assertThat(report.backlogMs()).isEqualTo(1_800);
  }

  private static StageReport createReport(State state) {
    Stage stage =
        Stage.create(
            SERVER,
            new Operation.SourceSql("SELECT 1", List.of()),
            List.of(),
            1,
            new WorkEstimate(0, new WorkEstimate.Work(100, 1_000, 1), 0.1));
    var plan =
        new Plan(
            List.of(stage),
            new Input(
                List.of(stage.id()), Projection.ofAllColumns(1), List.of(), false, List.of()));
    LoadState load = LoadState.of(4, 4, 1);
    ClusterState cluster =
        ClusterState.builder()
            .addNode("us", "us", load)
            .addNode("eu", "eu", load)
            .addServer(SERVER, "eu", load, LinkState.of(0.002, 1e8))
            .build();
    var graph = new StageGraph("us");
    graph.adoptPlan(
        plan,
        new ClusterCostModel("us", cluster, new WorkModel())
            .predictPlan(plan, ExecutionProgress.NOT_STARTED));
    StageEntry entry = graph.listPlanStages().getFirst();
    var progress = new StageProgress(state, 1, 100_000_000, 0, 0, 2, 0);
    entry.applyStatus(new WorkerReport.StageStatus(entry.number, progress, 0, null), 0);
    entry
        .outputs
        .getFirst()
        .applyStatus(new StreamStatus(0, 10_000_000, 1_000_000, false, 10_000_000_000L, null), 0);
    return ExecutionSummary.create(graph, Map.of(), List.of(), 0, true).stages().getFirst();
  }
}
