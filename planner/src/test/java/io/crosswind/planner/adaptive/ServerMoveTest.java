package io.crosswind.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.Prediction;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Moves and hedges in a union of two sources, each of which has a replica. */
class ServerMoveTest {
  private static final Work WORK = new Work(100, 1_000, 1);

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
  void hedgesKnownStatementOnlyOnceItIsLate() {
    assertThat(findHedge(first, createRunning(1.5, 0))).isEmpty();
    assertThat(findHedge(first, createRunning(2, 0)).orElseThrow().move().target().server())
        .isEqualTo("first_r1");
  }

  @Test
  void doesNotHedgeUncertainStatement() {
    assertThat(findHedge(first.withWork(new WorkEstimate(0, WORK, 0.7)), createRunning(5, 0)))
        .isEmpty();
  }

  @Test
  void hedgesScanWhoseChunksHaveStopped() {
    var stopped =
        new StageProgress(
            StageProgress.State.RUNNING,
            0,
            0,
            0,
            0,
            0.8,
            0,
            0,
            0.1,
            new StageProgress.ScanProgress(0.1, 0.1));
    assertThat(findHedge(first, stopped)).isPresent();
  }

  @Test
  void hedgesStatementThatWaitsForItsPathLongerThanTheLinkModelExplains() {
    assertThat(findHedge(first, createRunning(2, 1.9))).isPresent();
  }

  @Test
  void hedgesStatementAtSlowServer() {
    assertThat(findHedge(second, createRunning(0.8, 0)).orElseThrow().reason())
        .endsWith("also run on second_r1");
  }

  @Test
  void hedgeWinsByFinishingAndLosesByBeingLateToo() {
    Hedge hedge = findHedge(first, createRunning(2, 0)).orElseThrow();
    assertThat(judgeRace(hedge, createRunning(3, 0), createRunning(1, 0)))
        .isEqualTo(Race.Outcome.UNDECIDED);
    assertThat(
            judgeRace(
                hedge,
                createRunning(3, 0),
                new StageProgress(StageProgress.State.FINISHED, 100, 1_000, 0, 0, 1, 0)))
        .isEqualTo(Race.Outcome.WON);
    var producing = new StageProgress(StageProgress.State.RUNNING, 10, 100, 0, 0, 4, 0);
    assertThat(judgeRace(hedge, producing, createRunning(2, 0))).isEqualTo(Race.Outcome.LOST);
  }

  @Test
  void lateHedgeOfStalledStatementLosesOnlyAfterTenSeconds() {
    Hedge hedge = findHedge(first, createRunning(2, 0)).orElseThrow();
    assertThat(judgeRace(hedge, createRunning(4, 0), createRunning(2, 0)))
        .isEqualTo(Race.Outcome.UNDECIDED);
    assertThat(judgeRace(hedge, createRunning(13, 0), createRunning(11, 0)))
        .isEqualTo(Race.Outcome.LOST);
  }

  @Test
  void hedgesAgainWithBackoffOnlyWhileTheStatementYieldsNothing() {
    for (int rowCount : List.of(0, 10)) {
      Plan plan = createPlan(first);
      var replanner = new Replanner((_, _, _) -> plan, () -> 0, false);
      List<Integer> hedgeSeconds = new ArrayList<>();

      for (int seconds : List.of(2, 13, 20, 31, 50)) {
        var report =
            new StageProgress(StageProgress.State.RUNNING, rowCount, rowCount, 0, 0, seconds, 0);
        var _ =
            replanner.reviewPlan(
                plan,
                createProgress(Map.of(first, report)),
                createCostModel(),
                seconds,
                _ -> hedgeSeconds.add(seconds));
      }
      assertThat(hedgeSeconds).isEqualTo(rowCount == 0 ? List.of(2, 20, 50) : List.of(2));
    }
  }

  @Test
  void hedgesUncertainStatementThatYieldsNothingForLong() {
    assertThat(findHedge(first.withWork(new WorkEstimate(0, WORK, 0.7)), createRunning(20, 0)))
        .isPresent();
  }

  @Test
  void hedgeDoesNotWinByTheOverrunOfUnknownWork() {
    Plan plan = createPlan(first.withWork(new WorkEstimate(0, WORK, 1.5)));
    ExecutionProgress progress = createProgress(Map.of(first, createRunning(38, 0)));
    CostModel costModel = createCostModel();
    ServerMove move =
        ServerMove.listMoves(
                plan, Set.of(), costModel.predictPlan(plan, progress), progress, costModel)
            .getFirst();

    assertThat(judgeRace(new Hedge(plan, move, "late"), createRunning(38, 0), createRunning(0, 0)))
        .isEqualTo(Race.Outcome.UNDECIDED);
    assertThat(
            Comparison.comparePlans(
                    plan,
                    costModel.predictPlan(plan, progress),
                    move.plan(),
                    createProgress(
                        Map.of(
                            first,
                            createRunning(38, 0),
                            move.plan().stages().getFirst(),
                            createRunning(0, 0))),
                    costModel,
                    0)
                .overrunSeconds())
        .isGreaterThan(36);
  }

  @Test
  void hedgeLosesOnceTheOriginalIsClearlyAhead() {
    Hedge hedge = findHedge(first, createRunning(2, 0)).orElseThrow();
    assertThat(judgeRace(hedge, createRunning(0.8, 0), createRunning(0.1, 0)))
        .isEqualTo(Race.Outcome.LOST);
  }

  private Race.Outcome judgeRace(Hedge hedge, StageProgress original, StageProgress copy) {
    return hedge.judgeRace(
        createProgress(Map.of(first, original, hedge.move().plan().stages().getFirst(), copy)),
        createCostModel());
  }

  private Optional<ServerMove> findPinnedMove(Plan plan, Stage pinned) {
    ExecutionProgress progress =
        createProgress(Maps.toMap(plan.stages(), _ -> createRunning(0.1, 0)));
    CostModel costModel = createCostModel();
    return ServerMove.listMoves(
            plan, Set.of(pinned.id()), costModel.predictPlan(plan, progress), progress, costModel)
        .stream()
        .findFirst();
  }

  private Optional<Hedge> findHedge(Stage stage, StageProgress running) {
    Plan plan = createPlan(stage);
    ExecutionProgress progress = createProgress(Map.of(stage, running));
    CostModel costModel = createCostModel();
    Prediction remainder = costModel.predictPlan(plan, progress);
    return Hedge.findHedge(
        plan,
        remainder,
        ServerMove.listMoves(plan, Set.of(), remainder, progress, costModel),
        progress,
        costModel,
        "late");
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
    return new ClusterCostModel("node", state.build(), new WorkModel());
  }

  private static StageProgress createRunning(double seconds, double networkSeconds) {
    return new StageProgress(StageProgress.State.RUNNING, 0, 0, 0, 0, seconds, networkSeconds);
  }

  private static ExecutionProgress createProgress(Map<Stage, StageProgress> reports) {
    Map<Long, DispatchedStage> stages = new HashMap<>();
    reports.forEach(
        (stage, report) -> stages.put(stage.id(), new DispatchedStage(stage, report, List.of())));
    return new ExecutionProgress(stages, Map.of(), Set.of(), Set.of());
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
        new WorkEstimate(0, WORK, 0.1));
  }
}
