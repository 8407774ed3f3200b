package io.crosswind.planner.cost;

import static io.crosswind.planner.plan.ExecutionProgress.NOT_STARTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.Partitioning;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanSimulatorTest {
  private static final Site.Server EU_SERVER = new Site.Server("orders", "orders", "eu", 0);
  private static final LinkState LAN = LinkState.of(0.001, 1e9);
  private static final LoadState IDLE = LoadState.of(1, 4, 1);

  private final ClusterState.Builder cluster =
      ClusterState.builder()
          .setCompressionRatio(1)
          .addNode("us", "us", IDLE)
          .addNode("eu", "eu", IDLE)
          .addServer(EU_SERVER, "eu", IDLE, LAN)
          .addSymmetricLink("us", "eu", LinkState.of(0.1, 1e7));

  @Test
  void predictsOneRoundTripPlusExecution() {
    assertThat(predictSeconds(createScan(0, 100, 0.2))).isCloseTo(0.302, within(0.002));
  }

  @ParameterizedTest
  @CsvSource({"false, 3, 0.3", "true, 1, 0.3", "true, 3, 1.3"})
  void runsStatementsOfASerialSnapshotInSequenceWithTheirChecks(
      boolean hasSerialSnapshots, int statementCount, double expectedSeconds) {
    cluster.addServer(
        new ClusterState.ServerState(
            EU_SERVER, "sa", IDLE, LinkState.of(0.2, 1e9), hasSerialSnapshots));
    Stage[] scans =
        IntStream.range(0, statementCount)
            .mapToObj(index -> createScan(index, 100, 0))
            .toArray(Stage[]::new);
    assertThat(predictSeconds(scans)).isCloseTo(expectedSeconds, within(0.02));
  }

  @Test
  void transfersOnlyThePartitionThatAConsumerReads() {
    Stage scan = createScan(0, 1e9, 0.01);
    Stage rows =
        Stage.create(
            new Site.Node("eu", 0), new Operation.LocalSql("SELECT 1"), List.of(), 1, scan.work());
    Input whole = createInput(rows);
    var partition =
        new Input(
            whole.producerIds(),
            whole.projection().withPartitioning(Partitioning.of(List.of(0), whole.types(), 4, 0)),
            whole.types(),
            false,
            List.of());
    var model = new ClusterCostModel("us", cluster.build(), new WorkModel());

    assertThat(model.predictPlan(new Plan(List.of(rows), partition), NOT_STARTED).seconds())
        .isCloseTo(predictSeconds(rows) / 4, within(0.2));
  }

  @Test
  void scalesOnlyExecutionWithSlowdown() {
    cluster.addServer(EU_SERVER, "eu", LoadState.of(1, 4, 4), LAN);
    assertThat(predictSeconds(createScan(0, 100, 0.2))).isCloseTo(0.902, within(0.002));
  }

  @Test
  void appliesLoadOnlyUntilItsForecastEnd() {
    LoadState load =
        LoadState.of(1, 4, 4).withStorageAndForecast(StorageState.CACHED, new LoadForecast(8, 1));
    cluster.addServer(EU_SERVER, "eu", load, LAN);
    assertThat(predictSeconds(createScan(0, 100, 1))).isCloseTo(4.1, within(0.1));
    assertThat(predictSeconds(createScan(0, 100, 10))).isCloseTo(16.1, within(0.1));
  }

  @ParameterizedTest
  @CsvSource({
    "INDEX, 0, other, 10",
    "INDEX, 1, other, 2",
    "SCAN, 0, other, 10",
    "CHUNKED_SCAN, 0, t, 10",
    "CHUNKED_SCAN, 0, other, 14",
    "CHUNKED_SCAN, 1, t, 1"
  })
  void pricesPagesAndChargesASharedScanOnce(
      PageReads.Access access, float cachedShare, String scannedTable, double expectedSeconds) {
    var running = new DiskState.RunningScan(new TableName("public", scannedTable), 4, 0);
    var disk =
        new DiskState(
            1e-4,
            1e-3,
            Map.of(),
            new DiskState.TableCache(cachedShare),
            new DiskState.Scans(List.of(running, running), 1, 3, 0));
    cluster.addServer(
        EU_SERVER,
        "eu",
        LoadState.of(2, 6, 1)
            .withStorageAndForecast(new StorageState(0, 1, 1, disk), LoadForecast.CONSTANT),
        LAN);
    var work =
        new WorkEstimate.Work(
            10,
            100,
            2,
            List.of(new PageReads(new TableName("public", "t"), 100_000, access, 100_000, 0)));
    assertThat(predictSeconds(createScan(0, 100, 0).withWork(new WorkEstimate(0, work, 0.7))))
        .isCloseTo(expectedSeconds + 0.1, within(0.01));
  }

  @Test
  void overlapsOnlySequentialIndexPagesWithTheComputation() {
    var disk =
        new DiskState(1e-4, 1e-3, Map.of(), new DiskState.TableCache(0), DiskState.Scans.NONE);
    var reads =
        new PageReads(new TableName("public", "t"), 100_000, PageReads.Access.INDEX, 30_000, 5_000);
    assertThat(disk.predictWaitSeconds(new WorkEstimate.Work(10, 100, 2, List.of(reads))))
        .isCloseTo(6, within(1e-6));
    assertThat(disk.predictWaitSeconds(new WorkEstimate.Work(10, 100, 9, List.of(reads))))
        .isCloseTo(5, within(1e-6));
  }

  @Test
  void extrapolatesARunningScanFromItsFinishedChunks() {
    var work =
        new WorkEstimate.Work(
            10,
            100,
            1,
            List.of(
                new PageReads(
                    new TableName("public", "t"), 1_000, PageReads.Access.CHUNKED_SCAN, 1_000, 0)));
    Stage scan = createScan(0, 100, 0).withWork(new WorkEstimate(0, work, 0.7));
    var progress =
        new StageProgress(
            StageProgress.State.RUNNING,
            0,
            0,
            0,
            0,
            30,
            0,
            0,
            30,
            new StageProgress.ScanProgress(0.75, 30));
    assertThat(predictPlan(createProgress(scan, progress, List.of()), scan).seconds())
        .isCloseTo(10, within(0.2));
  }

  @Test
  void aChunkedScanKeepsItsIdWhenItsEstimatesChange() {
    var sql = new Operation.SourceSql("SELECT 1", List.of());
    assertThat(
            Stream.of(10, 20)
                .map(count ->
                    sql.withChunking(
                        new Operation.Chunking(
                            new TableName("public", "t"), count, count, List.of())))
                .map(chunked ->
                    Stage.create(EU_SERVER, chunked, List.of(), 1, createScan(0, 1, 1).work()).id())
                .distinct())
        .hasSize(1);
  }

  @Test
  void sharesCoresBetweenChunks() {
    Stage[] chunks = {createScan(0, 100, 0.2), createScan(1, 100, 0.2)};
    assertThat(predictSeconds(chunks)).isCloseTo(0.503, within(0.003));
    cluster.addServer(EU_SERVER, "eu", LoadState.of(2, 4, 1), LAN);
    assertThat(predictSeconds(chunks)).isCloseTo(0.303, within(0.003));
    cluster.addServer(EU_SERVER, "eu", LoadState.of(2, 1, 1), LAN);
    assertThat(predictSeconds(chunks)).isCloseTo(0.503, within(0.003));
  }

  @Test
  void overlapsTransfersWithExecutionAndSharesTheLink() {
    assertThat(predictSeconds(createScan(0, 1e7, 0.5))).isCloseTo(1.1, within(0.02));
    assertThat(predictSeconds(createScan(0, 1e7, 0.1), createScan(1, 1e7, 0.1)))
        .isCloseTo(2.1, within(0.02));
  }

  @Test
  void countsBacklogAsQueueTime() {
    cluster.addServer(EU_SERVER, "eu", IDLE.withBacklog(Backlog.of(9, 1)), LAN);
    Prediction prediction = predictPlan(NOT_STARTED, createScan(0, 100, 0.2));
    assertThat(prediction.queueSeconds()).isCloseTo(1.8, within(0.01));
    assertThat(prediction.objectiveSeconds()).isGreaterThan(prediction.seconds() + 1.8);
  }

  @Test
  void countsRampUpOfColdConnection() {
    cluster.addSymmetricLink("us", "eu", new LinkState(true, 0.18, 1.2e7, 8e4, 0, 0, 0.1));
    // 1 MB from an initial window of 14 KB needs 6 doublings.
    assertThat(predictSeconds(createScan(0, 1e6, 0))).isCloseTo(7 * 0.18, within(0.1));
  }

  @Test
  void relaysAroundCollapsedLink() {
    cluster.addSymmetricLink("us", "eu", LinkState.of(0.1, 2e5));
    assertThat(predictSeconds(createScan(0, 1e6, 0))).isGreaterThan(5);
    cluster
        .addNode("sa", "sa", IDLE)
        .addSymmetricLink("us", "sa", LinkState.of(0.1, 1e7))
        .addSymmetricLink("eu", "sa", LinkState.of(0.1, 1e7));
    assertThat(predictSeconds(createScan(0, 1e6, 0))).isCloseTo(0.26, within(0.02));
    assertThat(Route.chooseRoute(cluster.build(), "eu", "us", 100).relayNode()).isNull();
  }

  @Test
  void relaysInsideAnEndsRegionOnlyWhileTheDirectLinkIsDown() {
    cluster
        .addNode("us2", "us", IDLE)
        .addSymmetricLink("us", "us2", LinkState.of(0.002, 1e8))
        .addSymmetricLink("eu", "us2", LinkState.of(0.1, 1e7))
        .addSymmetricLink("us", "eu", LinkState.of(0.1, 2e5));
    assertThat(Route.chooseRoute(cluster.build(), "eu", "us", 1e6).relayNode()).isNull();
    cluster.addSymmetricLink("us", "eu", new LinkState(false, 0.1, 2e5, 2e5, 0, 0, 0.1));
    assertThat(Route.chooseRoute(cluster.build(), "eu", "us", 1e6).relayNode()).isEqualTo("us2");
  }

  @Test
  void predictsLongRemainderForOverdueStage() {
    Stage scan = createScan(0, 100, 0.2);
    assertThat(predictPlan(createProgress(scan, 0.15), scan).seconds()).isLessThan(0.12);
    assertThat(predictPlan(createProgress(scan, 2), scan).seconds()).isGreaterThan(1.5);
  }

  @Test
  void keepsPositionOfQueuedAndRunningStages() {
    Stage scan = createScan(0, 100, 0.1);
    cluster.addServer(EU_SERVER, "eu", IDLE.withBacklog(Backlog.of(51, 0.1)), LAN);
    var queued = new StageProgress(StageProgress.State.QUEUED, 0, 0, 0, 4, 0, 0);
    assertThat(predictPlan(createProgress(scan, queued, List.of()), scan).seconds())
        .isCloseTo(1.15, within(0.02));
    assertThat(predictPlan(createProgress(scan, 0), scan).seconds()).isCloseTo(0.45, within(0.02));
  }

  @Test
  void chargesOnlyUndeliveredBytesOfFinishedStage() {
    Stage scan = createScan(0, 1e7, 5);
    var finished = new StageProgress(StageProgress.State.FINISHED, 10, 10_000_000, 0, 0, 5, 0);
    var transfer =
        new ExecutionProgress.Transfer(Projection.ofAllColumns(1), "us", 8_000_000, false);
    assertThat(predictPlan(createProgress(scan, finished, List.of(transfer)), scan).seconds())
        .isCloseTo(0.26, within(0.01));
  }

  @Test
  void almostFinishedStageDoesNotEndWhileItsServerIsUnreachable() {
    Stage scan = createScan(0, 100, 0.2);
    Stage unreachable =
        Stage.create(
            new Site.Server("other", "other", "eu", 0),
            scan.operation(),
            List.of(),
            1,
            scan.work());
    var progress = new StageProgress(StageProgress.State.RUNNING, 9, 90, 0, 0, 5, 5);
    assertThat(predictPlan(createProgress(unreachable, progress, List.of()), unreachable).seconds())
        .isGreaterThan(20);
  }

  @Test
  void runningJoinWaitsForItsInputsUnlessOneIsEmpty() {
    assertThat(predictRunningJoinSeconds(10)).isGreaterThan(5);
    assertThat(predictRunningJoinSeconds(0)).isLessThan(0.2);
  }

  private double predictRunningJoinSeconds(long buildRowCount) {
    Stage probe = createScan(0, 100, 5);
    Stage build = createScan(1, 100, 0.1);
    var work = new WorkEstimate.Work(10, 100, 0.01);
    Stage join =
        Stage.create(
            new Site.Node("us", 0),
            new Operation.Evaluate(new Relation.Input(0, List.of())),
            Stream.of(probe, build)
                .map(PlanSimulatorTest::createInput)
                .map(input ->
                    new Input(
                        input.producerIds(), input.projection(), input.types(), true, List.of()))
                .toList(),
            1,
            new WorkEstimate(2, work, 0.7));
    var running = new StageProgress(StageProgress.State.RUNNING, 0, 0, 0, 0, 0, 0);
    var finished = new StageProgress(StageProgress.State.FINISHED, buildRowCount, 0, 0, 0, 1, 0);
    Map<Long, ExecutionProgress.DispatchedStage> stages = new HashMap<>();
    Map.of(probe, running, build, finished, join, running)
        .forEach((stage, progress) ->
            stages.put(
                stage.id(), new ExecutionProgress.DispatchedStage(stage, progress, List.of())));
    return new ClusterCostModel("us", cluster.build(), new WorkModel())
        .predictPlan(
            new Plan(List.of(probe, build, join), createInput(join)),
            new ExecutionProgress(stages, Map.of(), Set.of(), Set.of()))
        .seconds();
  }

  private static Input createInput(Stage... producers) {
    return new Input(
        Stream.of(producers).map(Stage::id).toList(),
        Projection.ofAllColumns(1),
        List.of(ValueType.of("text")),
        false,
        List.of());
  }

  private static ExecutionProgress createProgress(Stage stage, double executionSeconds) {
    return createProgress(
        stage,
        new StageProgress(StageProgress.State.RUNNING, 0, 0, 0, 0, executionSeconds, 0),
        List.of());
  }

  private static ExecutionProgress createProgress(
      Stage stage, StageProgress progress, List<ExecutionProgress.Transfer> transfers) {
    return new ExecutionProgress(
        Map.of(stage.id(), new ExecutionProgress.DispatchedStage(stage, progress, transfers)),
        Map.of(),
        Set.of(),
        Set.of());
  }

  private static Stage createScan(int chunkIndex, double byteCount, double idleSeconds) {
    var work = new WorkEstimate.Work(10, byteCount, idleSeconds);
    return Stage.create(
        EU_SERVER,
        new Operation.SourceSql("SELECT " + chunkIndex, List.of()),
        List.of(),
        1,
        new WorkEstimate(chunkIndex, work, 0.7));
  }

  private double predictSeconds(Stage... stages) {
    return predictPlan(NOT_STARTED, stages).seconds();
  }

  private Prediction predictPlan(ExecutionProgress progress, Stage... stages) {
    return new ClusterCostModel("us", cluster.build(), new WorkModel())
        .predictPlan(new Plan(List.of(stages), createInput(stages)), progress);
  }
}
