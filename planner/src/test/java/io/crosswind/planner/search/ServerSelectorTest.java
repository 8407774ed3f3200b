package io.crosswind.planner.search;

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
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.ValueType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ServerSelectorTest {
  private static final Site.Server PRIMARY = new Site.Server("orders", "orders", "us", 0);
  private static final Site.Server STANDBY = new Site.Server("orders", "orders_r1", "us", 0);
  private static final LoadState IDLE = LoadState.of(1, 4, 1);
  private static final LinkState DISTANT_PATH = LinkState.of(0.18, 1e7);

  @Test
  void sendsSeveralStatementsToTheDistantPrimary() {
    assertThat(listChosenServers(2, IDLE)).containsExactly(PRIMARY);
  }

  @Test
  void spreadsSingleStatementsOverBothServers() {
    assertThat(listChosenServers(1, IDLE)).containsExactlyInAnyOrder(PRIMARY, STANDBY);
  }

  @Test
  void leavesAPrimaryWhoseSlowdownExceedsTheSerialDelay() {
    assertThat(listChosenServers(2, LoadState.of(1, 4, 40))).containsExactly(STANDBY);
  }

  private static Set<Site.Server> listChosenServers(int statementCount, LoadState primaryLoad) {
    ClusterState state =
        ClusterState.builder()
            .addNode("us", "us", IDLE)
            .addServer(PRIMARY, "apac", primaryLoad, DISTANT_PATH)
            .addServer(new ClusterState.ServerState(STANDBY, "apac", IDLE, DISTANT_PATH, true))
            .build();
    var model = new ClusterCostModel("us", state, new WorkModel());
    List<Stage> stages =
        IntStream.range(0, statementCount).mapToObj(ServerSelectorTest::createStatement).toList();
    var result =
        new Input(
            stages.stream().map(Stage::id).toList(),
            Projection.ofAllColumns(1),
            List.of(ValueType.of("text")),
            false,
            List.of());
    var random = new SplittableRandom(1);
    Set<Site.Server> servers = new HashSet<>();
    for (int index = 0; index < 50; index++) {
      var selector =
          new ServerSelector(Set.of("orders"), model, ExecutionProgress.NOT_STARTED, random);
      servers.add(selector.chooseServersForPlan(new Plan(stages, result)).get("orders"));
    }
    return servers;
  }

  private static Stage createStatement(int index) {
    return Stage.create(
        PRIMARY,
        new Operation.SourceSql("SELECT " + index, List.of()),
        List.of(),
        1,
        new WorkEstimate(index, new WorkEstimate.Work(10, 100, 0.01), 0.7));
  }
}
