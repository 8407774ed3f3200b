package io.crosswind.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Moves and hedges in a union of two sources, each of which has a replica. */
class ServerMoveTest {
  private static final Work PRIOR = new Work(100, 1_000, 0.5);
  private static final Work LEARNED = new Work(100, 1_000, 1);
  private static final long SHAPE = 7;

  private final WorkModel workModel = new WorkModel();
  private final Stage first = createScan("first", "SELECT 1");
  private final Stage second = createScan("second", "SELECT 2");

  @Test
  void movesSlowSourceNoneOfWhoseRowsHasLeft() {
    ServerMove move = findPinnedMove(createPlan(first, second), first).orElseThrow();
    assertThat(move.target().server()).isEqualTo("second_r1");
    assertThat(move.plan().result().producerIds().getFirst()).isEqualTo(first.id());
  }

  @Test
  void keepsSourceOfWhichAnyStageIsPinned() {
    Stage otherChunk = createScan("second", "SELECT 3");
    assertThat(findPinnedMove(createPlan(second, otherChunk), second)).isEmpty();
  }

  @Test
  void hedgesLearnedStatementOnlyOnceItIsLate() {
    for (int count = 0; count < 50; count++) {
      workModel.recordWork(SHAPE, PRIOR, LEARNED, 1);
    }
    assertThat(findHedge(1.5, 0)).isEmpty();
    assertThat(findHedge(2, 0).orElseThrow().move().target().server()).isEqualTo("first_r1");
  }

  @Test
  void hedgeIsRefutedOnceItIsAsLateAsTheOriginal() {
    for (int count = 0; count < 50; count++) {
      workModel.recordWork(SHAPE, PRIOR, LEARNED, 1);
    }
    Hedge hedge = findHedge(2, 0).orElseThrow();
    var running = new StageProgress(StageProgress.State.RUNNING, 0, 0, 0, 0, 4, 0);
    assertThat(hedge.isRefutedBy(first, running.withAttainedSeconds(3.4))).isFalse();
    assertThat(hedge.isRefutedBy(first, running.withAttainedSeconds(3.6))).isTrue();
  }

  @Test
  void hedgesStatementAtSlowServer() {
    Plan plan = createPlan(second);
    ExecutionProgress progress = createProgress(plan, 0.8, 0);
    Hedge hedge =
        Hedge.findHedge(plan, _ -> true, false, progress, createCostModel()).orElseThrow();
    assertThat(hedge.reason()).contains("observed 800 ms").endsWith("also run on second_r1");
  }

  @Test
  void hedgesStatementThatWaitsForItsPathLongerThanTheLinkModelExplains() {
    Plan plan = createPlan(first);
    var blocked = new StageProgress(StageProgress.State.RUNNING, 0, 0, 0, 0, 2, 1.9);
    var progress =
        new ExecutionProgress(
            Map.of(first.id(), new DispatchedStage(first, blocked, List.of())),
            Map.of(),
            Set.of(),
            Set.of());
    assertThat(
            Hedge.findHedge(plan, _ -> true, true, progress, createCostModel())
                .orElseThrow()
                .reason())
        .contains("1900 ms on the path");
  }

  @Test
  void doesNotHedgeWhenRowsExplainLateness() {
    workModel.recordWork(SHAPE, PRIOR, LEARNED, 1);
    assertThat(findHedge(5, 50_000)).isEmpty();
  }

  @Test
  void doesNotHedgeUnlearnedStatement() {
    assertThat(findHedge(5, 0)).isEmpty();
  }

  private Optional<ServerMove> findPinnedMove(Plan plan, Stage pinned) {
    ExecutionProgress progress = createProgress(plan, 0.1, 0);
    CostModel costModel = createCostModel();
    return ServerMove.findPinnedMove(
        plan, Set.of(pinned.id()), costModel.predictPlan(plan, progress), progress, costModel);
  }

  private Optional<Hedge> findHedge(double seconds, long rowCount) {
    Plan plan = createPlan(first);
    return Hedge.findHedge(
        plan, _ -> true, false, createProgress(plan, seconds, rowCount), createCostModel());
  }

  /** The primary of {@code second} is 12 times slower. */
  private CostModel createCostModel() {
    var state = ClusterState.builder().addNode("node", "region", LoadState.of(4, 4, 1));
    for (String source : List.of("first", "second")) {
      for (String server : List.of(source, source + "_r1")) {
        state.addServer(
            new Site.Server(source, server, "node", 0),
            "region",
            LoadState.of(1, 4, server.equals("second") ? 12 : 1),
            LinkState.of(0.002, 1e8));
      }
    }
    return new ClusterCostModel("node", state.build(), workModel);
  }

  private static ExecutionProgress createProgress(Plan plan, double seconds, long rowCount) {
    var running = new StageProgress(StageProgress.State.RUNNING, rowCount, 0, 0, 0, seconds, 0);
    return new ExecutionProgress(
        plan.stages().stream()
            .collect(
                Collectors.toMap(
                    Stage::id, stage -> new DispatchedStage(stage, running, List.of()))),
        Map.of(),
        Set.of(),
        Set.of());
  }

  private static Plan createPlan(Stage... stages) {
    return new Plan(
        List.of(stages),
        new Input(
            Stream.of(stages).map(Stage::id).toList(),
            Projection.ofAllColumns(1),
            List.of(),
            false,
            List.of()));
  }

  private static Stage createScan(String source, String sql) {
    return Stage.create(
        new Site.Server(source, source, "node", 0),
        new Operation.SourceSql(sql, List.of()),
        List.of(),
        1,
        new WorkEstimate(SHAPE, 0, PRIOR, LEARNED));
  }
}
