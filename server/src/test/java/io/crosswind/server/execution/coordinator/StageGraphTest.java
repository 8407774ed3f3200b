package io.crosswind.server.execution.coordinator;

import static io.crosswind.planner.plan.StageProgress.State.FINISHED;
import static io.crosswind.planner.plan.StageProgress.State.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.execution.stream.StreamStatus;
import io.crosswind.server.execution.worker.StageOffer;
import io.crosswind.server.execution.worker.WorkerReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StageGraphTest {
  private static final Prediction PREDICTION = new Prediction(1, 1, 0, 1, Map.of());
  private static final Site.Server CRM = new Site.Server("crm", "crm", "us", 0);
  private static final Site.Server ORDERS = new Site.Server("orders", "orders", "eu", 0);

  private static final Catalog CATALOG =
      new Catalog(
          1,
          new DatabaseLocale("C", "C", null),
          Map.of(),
          Map.of(),
          List.of(),
          List.of(),
          Map.of());

  private final StageGraph graph = new StageGraph("us");
  private final Stage keys = createStage(CRM, "keys");
  private final Stage lookup = createStage(ORDERS, "lookup", keys);
  private final Stage join = createStage(new Site.Node("us", 0), "join", keys, lookup);

  @Test
  void switchKeepsFinishedStageAndReplacesTheRest() {
    adoptPlan(keys, lookup, join);
    finishStage(1);
    Stage scan = createStage(ORDERS, "scan");
    adoptPlan(keys, scan, createStage(new Site.Node("us", 0), "join", keys, scan));
    assertThat(graph.listPlanStageNumbers()).containsExactly(1, 4, 5);
    assertThat(graph.isLive(graph.getStage(2))).isFalse();
  }

  @Test
  void snapshotCountsAsTakenNowUntilItsSourceHasConfirmedIt() {
    adoptPlan(keys, lookup, join);
    long nowNanos = System.nanoTime() + 5_000_000_000L;
    assertThat(graph.mapSnapshotNanos(nowNanos))
        .isEqualTo(Map.of("crm", nowNanos, "orders", nowNanos));

    StageEntry first = graph.getStage(1);
    var running = new StageProgress(StageProgress.State.RUNNING, 0, 0, 0, 1, 0, 0);
    first.applyStatus(new WorkerReport.StageStatus(1, running, first.createdNanos, null), 0);
    finishStage(2);
    assertThat(graph.mapSnapshotNanos(nowNanos)).isEqualTo(Map.of("crm", nowNanos));

    first.applyStatus(
        new WorkerReport.StageStatus(1, running, first.createdNanos, null, nowNanos - 7), 3);

    assertThat(graph.mapSnapshotNanos(nowNanos)).isEqualTo(Map.of("crm", nowNanos - 10));
  }

  @Test
  void cancelledStageGetsNewNumberWhenItIsNeededAgain() {
    adoptPlan(keys, lookup, join);
    adoptPlan(keys);
    adoptPlan(keys, lookup, join);
    assertThat(graph.listPlanStageNumbers()).containsExactly(1, 4, 5);
  }

  @Test
  void finishedConsumerIsDiscardedWithItsUnfinishedProducer() {
    adoptPlan(keys, lookup, join);
    finishStage(2);
    adoptPlan(createStage(CRM, "other"));
    assertThat(graph.getProgress(0).stages()).doesNotContainKey(lookup.id());
  }

  @Test
  void cancelsStagesWhoseOnlyConsumerHasFinished() {
    adoptPlan(keys, lookup, join);
    assertThat(graph.cancelUnneededStages()).isFalse();
    finishStage(1);
    finishStage(3);
    assertThat(graph.cancelUnneededStages()).isTrue();
    assertThat(graph.listActiveStages()).extracting(entry -> entry.number).containsExactly(1, 3);
    adoptPlan(keys, lookup, join);
    assertThat(graph.listPlanStageNumbers()).containsExactly(1, 2, 3);
  }

  @Test
  void unneededStageRunsAgainWithItsDescendantsForNewConsumer() {
    adoptPlan(keys, lookup, join);
    finishStage(1);
    finishStage(3);
    graph.cancelUnneededStages();
    adoptPlan(keys, lookup, join, createStage(new Site.Node("us", 0), "union", join, lookup));
    assertThat(graph.listPlanStageNumbers()).containsExactly(1, 4, 5, 6);
  }

  @Test
  void discardedSiteRunsAgainUnderNewGenerationWithItsDescendants() {
    adoptPlan(keys, lookup, join);
    finishStage(1);
    graph.discardSite(ORDERS);
    assertThat(graph.isPlanIntact()).isFalse();
    adoptPlan(keys, lookup, join);
    assertThat(graph.listPlanStageNumbers()).containsExactly(1, 4, 5);
    assertThat(graph.getStage(4).stage.site().generation()).isEqualTo(1);
  }

  @Test
  void newStageOnReleasedSnapshotDiscardsWhatTheOldSnapshotProduced() {
    adoptPlan(keys, lookup, join);
    finishStage(1);
    Stage names = createStage(CRM, "names");
    adoptPlan(keys, names, createStage(new Site.Node("us", 0), "join", keys, names));
    assertThat(graph.listPlanStageNumbers()).doesNotContain(1);
    assertThat(
            graph.listPlanStages().stream()
                .map(entry -> entry.stage.site())
                .filter(Site.Server.class::isInstance))
        .containsOnly(CRM.withGeneration(1));
  }

  @Test
  void emptyInputCancelsStalledStatementAndEndsItsHedge() {
    Stage scan = createStage(ORDERS, "scan");
    Stage hedgedScan = createStage(new Site.Server("orders", "replica", "eu", 0), "scan");
    Stage hedgedJoin = createStage(new Site.Node("us", 0), "join", keys, hedgedScan);
    adoptPlan(keys, scan, createStage(new Site.Node("us", 0), "join", keys, scan));
    graph.addHedge(
        new Plan(List.of(keys, hedgedScan, hedgedJoin), createInput(hedgedJoin)), PREDICTION);
    finishStage(1);
    assertThat(graph.cancelUnneededStages()).isFalse();
    assertThat(graph.isSiteAwaited(ORDERS)).isTrue();
    finishStage(3);
    finishStage(5);
    assertThat(graph.isSiteAwaited(ORDERS)).isFalse();
    assertThat(graph.cancelUnneededStages()).isTrue();
    assertThat(graph.listActiveStages()).extracting(entry -> entry.number).containsExactly(1, 3, 5);
  }

  @Test
  void failureOfHedgeAtSharedSiteLeavesThePlanIntact() {
    adoptPlan(keys, lookup, join);
    Stage hedgedKeys = createStage(new Site.Server("crm", "replica", "us", 0), "keys");
    Stage hedgedLookup = createStage(ORDERS, "lookup", hedgedKeys);
    graph.addHedge(
        new Plan(List.of(hedgedKeys, hedgedLookup), createInput(hedgedLookup)), PREDICTION);
    assertThat(graph.tryIgnoreFailure(graph.getStage(5))).isTrue();
    assertThat(graph.isLive(graph.getStage(5))).isFalse();
    assertThat(graph.isPlanIntact()).isTrue();
  }

  @Test
  void moveToTheServerOfAFailedHedgeReusesNothingFromItsSnapshot() {
    var replica = new Site.Server("crm", "replica", "us", 0);
    Stage hedgedKeys = createStage(replica, "keys");
    Stage hedgedNames = createStage(replica, "names", hedgedKeys);
    adoptPlan(keys, createStage(CRM, "names", keys));
    graph.addHedge(
        new Plan(List.of(hedgedKeys, hedgedNames), createInput(hedgedNames)), PREDICTION);
    finishStage(3);
    assertThat(graph.tryIgnoreFailure(graph.getStage(4))).isTrue();
    graph.removeHedge();

    assertThat(adoptPlan(hedgedKeys, hedgedNames).listServers())
        .extracting(Site::generation)
        .containsExactly(1);
    assertThat(graph.listPlanStageNumbers()).containsExactly(5, 6);
  }

  @Test
  void failureIsIgnoredOnlyOnceItsConsumersHaveFinished() {
    adoptPlan(keys, lookup, join);
    assertThat(graph.tryIgnoreFailure(graph.getStage(2))).isFalse();
    finishStage(3);
    assertThat(graph.tryIgnoreFailure(graph.getStage(2))).isTrue();
    assertThat(graph.isPlanIntact()).isTrue();
  }

  @Test
  void otherPlanNeedsANodeOnlyForRowsThatHaveNotArrivedWhereItReadsThem() {
    adoptPlan(keys, lookup, join);
    finishStage(1);
    finishStage(2);
    graph.getStage(2).outputs.getFirst().applyStatus(new StreamStatus(0, 1, 1, true, 0, null), 0);
    for (String node : List.of("us", "asia", "eu")) {
      Stage other = createStage(new Site.Node(node, 0), "other", keys, lookup);
      assertThat(
              graph.isNodeNeeded("eu", new Plan(List.of(keys, lookup, other), createInput(other))))
          .as(node)
          .isEqualTo(!node.equals("us"));
    }
  }

  @Test
  void nodeIsNeededUntilItsOutputHasArrived() {
    adoptPlan(keys, lookup, join);
    finishStage(1);
    finishStage(2);
    assertThat(graph.isNodeNeeded("eu")).isTrue();
    graph.getStage(2).outputs.getFirst().applyStatus(new StreamStatus(0, 1, 1, true, 0, null), 0);
    assertThat(graph.isNodeNeeded("eu")).isFalse();
  }

  @Test
  void takeoverAdoptsNoRunWhoseProducerIsLostOrUnfinished() {
    adoptPlan(keys, lookup, join);
    assertThat(selectAdoptable(offerStage(1, 7, FINISHED), offerStage(2, 7, RUNNING)).runs())
        .containsOnlyKeys(keys.id(), lookup.id());
    assertThat(selectAdoptable(offerStage(2, 7, FINISHED), offerStage(3, 7, FINISHED)).runs())
        .isEmpty();
    assertThat(selectAdoptable(offerStage(1, 7, RUNNING), offerStage(2, 7, FINISHED)).runs())
        .containsOnlyKeys(keys.id());
  }

  @Test
  void takeoverAdoptsNoRunThatReadAnotherRunOfItsProducer() {
    Stage producer = createStage(new Site.Node("us", 0), "producer");
    Stage consumer = createStage(new Site.Node("eu", 0), "consumer", producer);
    adoptPlan(producer, consumer);
    adoptPlan(keys);
    adoptPlan(producer, consumer);
    assertThat(graph.getStage(4).stage).isEqualTo(producer);

    assertThat(selectAdoptable(offerStage(4, 7, FINISHED), offerStage(2, 7, FINISHED)).runs())
        .containsOnlyKeys(producer.id());
    assertThat(selectAdoptable(offerStage(1, 7, FINISHED), offerStage(2, 8, FINISHED)).runs())
        .containsOnlyKeys(producer.id());
  }

  @Test
  void takeoverThatNeedsNewStageOnClosedSnapshotAdoptsNothingFromIt() {
    adoptPlan(keys, lookup, join);
    AdoptableStages adoptable =
        selectAdoptable(offerStage(1, 7, FINISHED), offerStage(2, 7, FINISHED));
    Stage names = createStage(CRM, "names");

    assertThat(adoptRuns(adoptable, keys, lookup, join)).containsExactly(1, 2);
    assertThat(
            adoptRuns(
                adoptable,
                keys,
                lookup,
                names,
                createStage(new Site.Node("us", 0), "join", lookup, names)))
        .isEmpty();
  }

  private StageOffer offerStage(int number, long executionId, StageProgress.State state) {
    StageEntry entry = graph.getStage(number);
    return new StageOffer(
        executionId,
        List.of(
            new StageOffer.OfferedStage(
                entry.toTask(CATALOG, Map.of(), true), new StageProgress(state, 1, 1, 0, 0, 1, 0))),
        entry.stage.site() instanceof Site.Server ? Set.of(entry.stage.site()) : Set.of(),
        Map.of());
  }

  @Test
  void rejectsAPlanOrRivalThatDoesNotMergeTheDividedStatementThatItReads() {
    var site = new Site.Server("sales", "sales", "us", 0);
    Plan plan = adoptPlan(createStage(site, "complete"));
    var divided = new Operation.SourceSql("SELECT count(*)", List.of(), 0);
    Plan substituted = plan.mapStages(stage -> stage.withOperation(divided));

    assertThatThrownBy(() -> graph.adoptPlan(substituted, PREDICTION))
        .hasMessageContaining("does not merge");
    assertThatThrownBy(() -> graph.addHedge(substituted, PREDICTION))
        .hasMessageContaining("does not merge");
  }

  @Test
  void rejectsAnotherStageWithTheIdOfALiveOne() {
    Stage stage = createStage(new Site.Node("us", 0), "first");
    adoptPlan(stage);

    assertThatThrownBy(() -> adoptPlan(stage.withOperation(new Operation.LocalSql("second"))))
        .hasMessageContaining("two different stages");
  }

  private static AdoptableStages selectAdoptable(StageOffer... offers) {
    return AdoptableStages.selectFromOffers(List.of(offers), CATALOG, Map.of());
  }

  private static List<Integer> adoptRuns(AdoptableStages adoptable, Stage... stages) {
    var successor = new StageGraph("us");
    Plan plan = new Plan(List.of(stages), createInput(stages[stages.length - 1]));
    successor.adoptPlan(adoptable.toProgress().bindPlan(plan), PREDICTION);
    return successor.adoptRuns(adoptable);
  }

  private Plan adoptPlan(Stage... stages) {
    Plan plan =
        graph
            .getProgress(0)
            .bindPlan(new Plan(List.of(stages), createInput(stages[stages.length - 1])));
    graph.adoptPlan(plan, PREDICTION);
    return plan;
  }

  private void finishStage(int number) {
    graph
        .getStage(number)
        .applyStatus(
            new WorkerReport.StageStatus(
                number, new StageProgress(StageProgress.State.FINISHED, 1, 1, 0, 0, 0, 0), 0, null),
            0);
  }

  private static Stage createStage(Site site, String sql, Stage... producers) {
    WorkEstimate.Work work = new WorkEstimate.Work(1, 1, 1);
    return Stage.create(
        site,
        new Operation.LocalSql(sql),
        Stream.of(producers).map(StageGraphTest::createInput).toList(),
        1,
        new WorkEstimate(0, work, 0.7));
  }

  private static Input createInput(Stage producer) {
    return new Input(
        List.of(producer.id()),
        Projection.ofAllColumns(1),
        List.of(ValueType.of("integer")),
        false,
        List.of());
  }
}
