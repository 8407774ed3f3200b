package io.crosswind.server.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.adaptive.FormRace;
import io.crosswind.planner.adaptive.FormRacer;
import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.Race;
import io.crosswind.planner.adaptive.Replanner;
import io.crosswind.planner.adaptive.SwitchKind;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.StageProgress.State;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.search.PlanSpace;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gives the real optimizer and replanner the progress of a wrong guess. */
class PlanSwitchTest {
  private static final Catalog CATALOG = PlanFixtures.createCatalog();
  private static final SessionSettings SETTINGS = SessionSettings.createDefault("UTC");
  private static final String SCAN_SQL = "SELECT sum(amount) FROM bills";
  private static final String LOOKUP_SQL =
      "SELECT count(*), sum(b.amount) FROM users u JOIN bills b ON b.user_id = u.id WHERE u.team = 7";
  private static LocalDatabase database;

  private final Map<Long, DispatchedStage> stages = new HashMap<>();
  private PlanSpace planSpace;
  private Plan plan;
  private Replanner replanner;

  @BeforeAll
  static void startDatabase(@TempDir Path directory) {
    database = LocalDatabase.start(new LocalOptions(directory, null, 2, 1L << 30, "UTC"));
    database.installCatalog(CATALOG, Map.of());
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  @Test
  void staysWhenLoadDoesNotExplainAnOverrun() {
    startQuery(SCAN_SQL, PlanFixtures.createCostModel(1));
    report("replica", createProgress(State.RUNNING, 0, 10, 10));
    assertThat(reviewPlan(PlanFixtures.createCostModel(1), 10)).isEmpty();
  }

  @Test
  void movesToAnotherServerWhenLoadExplainsAnOverrun() {
    startQuery(SCAN_SQL, PlanFixtures.createCostModel(1));
    report("replica", createProgress(State.RUNNING, 0, 1, 0.03));
    PlanSwitch planSwitch = reviewPlan(PlanFixtures.createCostModel(30), 1).orElseThrow();
    assertThat(planSwitch.kind()).isEqualTo(SwitchKind.REPLICA);
    assertThat(planSwitch.plan().listServers())
        .extracting(Site::getName)
        .containsExactly("billing");
  }

  @Test
  void givesEveryCandidateTheRowsThatOneStageHasShown() {
    startQuery(LOOKUP_SQL, PlanFixtures.createCostModel(1));
    report("crm", createProgress(State.RUNNING, 20_000, 0.01, 0.01));
    CostModel costModel = PlanFixtures.createCostModel(1);
    planSpace.reestimatePlan(plan, costModel, getProgress());
    Plan candidate = planSpace.choosePlan(costModel, getProgress(), new SplittableRandom(1));
    assertThat(candidate.stages())
        .filteredOn(stage -> stage.site().getName().equals("crm") && stage.inputs().isEmpty())
        .isNotEmpty()
        .allMatch(stage -> stage.work().expected().rowCount() >= 20_000);
  }

  @Test
  void keepsFinishedStageThatHasShownItsSurplus() {
    startQuery(LOOKUP_SQL, PlanFixtures.createCostModel(1));
    report("crm", createProgress(State.FINISHED, 90_000, 0.01, 0.01));
    CostModel costModel = PlanFixtures.createCostModel(1);
    planSpace.reestimatePlan(plan, costModel, getProgress());
    Plan candidate = planSpace.choosePlan(costModel, getProgress(), new SplittableRandom(1));
    assertThat(candidate.stages())
        .filteredOn(stage -> stage.site().getName().equals("crm"))
        .hasSize(1)
        .allMatch(stage -> stages.containsKey(stage.id()));
  }

  @Test
  void finishedStatementKeepsItsIdWhenItsGroupsAreFewer() {
    CostModel costModel = PlanFixtures.createCostModel(1);
    for (int modulus = 2; modulus < 10; modulus++) {
      stages.clear();
      startQuery(
          "SELECT token, topic %% %d, max(body) FROM notes GROUP BY 1, 2".formatted(modulus),
          costModel);
      List.of("near", "far1", "far2")
          .forEach(server -> report(server, createProgress(State.FINISHED, 60, 1, 1)));
      planSpace.reestimatePlan(plan, costModel, getProgress());
      Plan candidate = planSpace.choosePlan(costModel, getProgress(), new SplittableRandom(1));
      assertThat(getProgress().repeatsFinishedWork(candidate)).as("modulus %d", modulus).isFalse();
    }
  }

  @Test
  void rejectsPlanThatReadsTheTableOfAFinishedStageAgain() {
    startQuery(LOOKUP_SQL, PlanFixtures.createCostModel(1));
    report("crm", createProgress(State.FINISHED, 10, 0.01, 0.01));
    Plan otherSnapshot = plan.mapSites(site -> site.withGeneration(1));
    assertThat(getProgress().repeatsFinishedWork(plan)).isFalse();
    assertThat(getProgress().repeatsFinishedWork(otherSnapshot)).isTrue();
  }

  @Test
  void rejectsPlanThatCancelsAStatementToSendItAgain() {
    startQuery(LOOKUP_SQL, PlanFixtures.createCostModel(1));
    report("crm", createProgress(State.RUNNING, 0, 0.01, 0.01));
    assertThat(getProgress().restartsStatement(plan)).isFalse();
    assertThat(getProgress().restartsStatement(plan.mapSites(site -> site.withGeneration(1))))
        .isTrue();
  }

  @Test
  void teachesTheRowsOfAFilterToOtherQueriesThatHaveIt() {
    var workModel = new WorkModel();
    CostModel costModel = PlanFixtures.createCostModel(1, workModel);
    for (int team : new int[] {7, 8}) {
      startQuery(LOOKUP_SQL.replace("7", Integer.toString(team)), costModel);
      report("crm", createProgress(State.FINISHED, 50_000, 0.2, 0.2));
      planSpace
          .measureWork(plan, costModel, getProgress(), new SplittableRandom(1))
          .forEach(workModel::recordSample);
      stages.clear();
    }

    String otherSql = "SELECT id, team FROM users WHERE team = 9";
    startQuery(otherSql, PlanFixtures.createCostModel(1));
    double priorRowCount = plan.stages().getFirst().work().expected().rowCount();
    startQuery(otherSql, costModel);
    assertThat(priorRowCount).isLessThan(2_500);
    assertThat(plan.stages().getFirst().work().expected().rowCount()).isBetween(20_000.0, 50_000.0);
  }

  @Test
  void racesNoStatementWhoseLoadExplainsItsTime() {
    startLookup(PlanFixtures.createCostModel(1));
    report("replica", createProgress(State.RUNNING, 0, 3, 0.003));
    assertThat(listRaces(PlanFixtures.createCostModel(1000), false)).isEmpty();
  }

  @Test
  void racesEachRivalOnceAndOnlyThoseThatTheOverrunRepays() {
    CostModel costModel = PlanFixtures.createCostModel(1);
    startLookup(costModel);
    report("replica", createProgress(State.RUNNING, 0, 0.4, 0.4));
    assertThat(listRaces(costModel, false)).isEmpty();

    report("replica", createProgress(State.RUNNING, 0, 30, 30));
    assertThat(listRaces(costModel, false))
        .extracting(race -> race.reason().replaceFirst(".*also run ", ""))
        .startsWith("without sequential scans")
        .containsOnlyOnce("without sequential scans", "with scans and hash joins")
        .contains("with other keys or joins");
    assertThat(listRaces(costModel, true)).hasSize(2);
  }

  @Test
  void rivalWinsByFinishingAndLosesByOverrunningToo() {
    CostModel costModel = PlanFixtures.createCostModel(1);
    startLookup(costModel);
    report("replica", createProgress(State.RUNNING, 0, 4, 4));
    FormRace race = listRaces(costModel, false).getFirst();
    assertThat(judgeRace(race, createProgress(State.RUNNING, 0, 1, 1)))
        .isEqualTo(Race.Outcome.UNDECIDED);
    assertThat(judgeRace(race, createProgress(State.RUNNING, 0, 3, 3)))
        .isEqualTo(Race.Outcome.LOST);
    assertThat(judgeRace(race, createProgress(State.FINISHED, 5, 1, 1)))
        .isEqualTo(Race.Outcome.WON);
    report("replica", createProgress(State.FINISHED, 5, 5, 5));
    assertThat(judgeRace(race, createProgress(State.RUNNING, 0, 1, 1)))
        .isEqualTo(Race.Outcome.LOST);
  }

  @Test
  void laterQueriesAvoidAStatementThatHasLostToAnotherPlan() {
    var workModel = new WorkModel();
    CostModel costModel = PlanFixtures.createCostModel(1, workModel);
    startLookup(costModel);
    report("replica", createProgress(State.RUNNING, 0, 30, 30));
    FormRace race =
        listRaces(costModel, false).stream()
            .filter(each -> each.reason().endsWith("with other keys or joins"))
            .findFirst()
            .orElseThrow();
    planSpace.recordRace(race.overrun().stage(), race.overrun().factor(), race.rival());
    stages.clear();
    planSpace
        .measureWork(race.rival(), costModel, getProgress(), new SplittableRandom(1))
        .forEach(workModel::recordSample);

    startQuery(LOOKUP_SQL.replace("7", "8"), costModel);
    assertThat(plan.stages())
        .noneMatch(stage -> stage.operation().equals(race.overrun().stage().operation()));
  }

  @Test
  void joinsAFinishedScanWhereItsRowsAreWhenTheOtherInputIsSmall() {
    CostModel costModel = PlanFixtures.createCostModel(30);
    startQuery(
        "SELECT u.id, b.amount FROM users u LEFT JOIN bills b ON b.user_id = u.id WHERE u.id % 10000 / 9999 <> 0",
        costModel);
    assertThat(plan.stages().getLast().site().getName()).isEqualTo("home");
    assertThat(plan.stages())
        .filteredOn(stage -> stage.site() instanceof Site.Server)
        .allMatch(stage -> stage.inputs().isEmpty());
    report("crm", createProgress(State.FINISHED, 10, 0.01, 0.01));
    report("billing", new StageProgress(State.FINISHED, 1_000_000, 100_000_000, 0, 0, 0.3, 0));

    Plan switched = reviewPlan(costModel, 0.4).orElseThrow().plan();
    assertThat(switched.stages())
        .filteredOn(stage -> stage.site() instanceof Site.Server)
        .allMatch(stage -> stages.containsKey(stage.id()));
    assertThat(switched.stages()).anyMatch(stage -> stage.site().getName().equals("far"));
  }

  @Test
  void racesAJoinAtItsSourceAgainstTheSameJoinAtANode() {
    CostModel costModel = PlanFixtures.createCostModel(1);
    startQuery("SELECT count(*) FROM users u JOIN tokens t ON t.owner = u.team", costModel);
    assertThat(countJoiningStatements(plan)).isOne();
    report("crm", createProgress(State.RUNNING, 0, 100, 100));

    assertThat(listRaces(costModel, false))
        .anyMatch(race -> countJoiningStatements(race.rival()) == 0);
  }

  @Test
  void movesAJoinFromItsSourceOnceItHasMultipliedItsRows() {
    CostModel costModel = PlanFixtures.createCostModel(1);
    startQuery(
        "SELECT s.price, n.score FROM sales s JOIN notes n ON n.topic = s.item AND n.shop = s.shop WHERE s.shop = 'far1' AND s.price = 5 AND n.score = 7",
        costModel);
    assertThat(countJoiningStatements(plan)).isOne();
    report("far1", createProgress(State.RUNNING, 10_000_000, 3, 3));

    assertThat(countJoiningStatements(reviewPlan(costModel, 3).orElseThrow().plan())).isZero();
  }

  @Test
  void countsTheKeysOfAStatementByTheGroupsThatItHasShown() {
    CostModel costModel = PlanFixtures.createCostModel(1);
    startQuery(
        "SELECT v.page, b.total FROM visits v JOIN (SELECT item, sum(amount) AS total FROM bills WHERE user_id = 50 GROUP BY 1) b ON v.hash_id = b.item",
        costModel);
    report("replica", createProgress(State.FINISHED, 900_000, 1, 1));

    // The statistics have 5,000 items, and each finds one visit.
    assertThat(planSpace.reestimatePlan(plan, costModel, getProgress()).stages())
        .filteredOn(stage -> stage.site().getName().equals("near"))
        .singleElement()
        .matches(stage -> stage.work().expected().rowCount() > 100_000);
  }

  @Test
  void doesNotCountTheGroupsThatEachChunkRepeatsAsKeys() {
    CostModel costModel = PlanFixtures.createCostModel(1);
    startQuery("SELECT item, count(*) FROM sales GROUP BY 1", costModel);
    double expectedCount = plan.stages().getLast().work().expected().rowCount();
    List.of("near", "far1", "far2")
        .forEach(server -> report(server, createProgress(State.FINISHED, 500_000, 3, 3)));

    Plan reestimated = planSpace.reestimatePlan(plan, costModel, getProgress());
    assertThat(reestimated.stages().getLast().work().expected().rowCount())
        .isLessThan(2 * expectedCount);
  }

  private static long countJoiningStatements(Plan plan) {
    return plan.stages().stream()
        .filter(stage ->
            stage.operation() instanceof Operation.SourceSql
                && stage.work().expected().pageReads().size() > 1)
        .count();
  }

  /** Starts a query whose keys have arrived at the replica. */
  private void startLookup(CostModel costModel) {
    startQuery(LOOKUP_SQL, costModel);
    report("crm", createProgress(State.FINISHED, 20, 0.01, 0.01));
  }

  /** Returns the races that start if each one loses at once. */
  private List<FormRace> listRaces(CostModel costModel, boolean keepsShape) {
    var racer = new FormRacer(planSpace);
    List<FormRace> races = new ArrayList<>();
    for (int seconds = 1; seconds < 1000; seconds *= 2) {
      racer.reviewStatements(plan, keepsShape, getProgress(), costModel, seconds, races::add);
    }
    return races;
  }

  private Race.Outcome judgeRace(FormRace race, StageProgress rivalProgress) {
    Map<Long, DispatchedStage> all = new HashMap<>(stages);
    for (Stage stage : race.rival().stages()) {
      all.putIfAbsent(
          stage.id(),
          new DispatchedStage(
              stage,
              stage.site() instanceof Site.Server ? rivalProgress : StageProgress.DISPATCHED,
              List.of()));
    }
    return race.judgeRace(
        new ExecutionProgress(all, Map.of(), Set.of(), Set.of()), PlanFixtures.createCostModel(1));
  }

  private void startQuery(String sql, CostModel costModel) {
    startQuery(sql, costModel, Set.of());
  }

  private void startQuery(String sql, CostModel costModel, Set<String> disabledRewrites) {
    planSpace = PlanFixtures.createPlanSpace(database, CATALOG, SETTINGS, sql, disabledRewrites);
    plan = planSpace.choosePlan(costModel, ExecutionProgress.NOT_STARTED, new SplittableRandom(1));
    replanner = new Replanner(planSpace, new SplittableRandom(1), false);
    replanner
        .getSchedule()
        .expectRemainder(costModel.predictPlan(plan, ExecutionProgress.NOT_STARTED), 0);
    plan.stages()
        .forEach(stage ->
            stages.put(
                stage.id(), new DispatchedStage(stage, StageProgress.DISPATCHED, List.of())));
  }

  private void report(String site, StageProgress progress) {
    List<Stage> reported =
        plan.stages().stream().filter(stage -> stage.site().getName().equals(site)).toList();
    assertThat(reported).isNotEmpty();
    reported.forEach(stage -> report(stage, progress));
  }

  private void report(Stage stage, StageProgress progress) {
    stages.put(stage.id(), new DispatchedStage(stage, progress, List.of()));
    replanner.getSchedule().observeStage(stage, progress);
  }

  private Optional<PlanSwitch> reviewPlan(CostModel costModel, double elapsedSeconds) {
    return replanner.reviewPlan(plan, getProgress(), costModel, elapsedSeconds, _ -> false);
  }

  private ExecutionProgress getProgress() {
    return new ExecutionProgress(stages, Map.of(), Set.of(), Set.of());
  }

  private static StageProgress createProgress(
      State state, long rowCount, double executionSeconds, double attainedSeconds) {
    return new StageProgress(state, rowCount, 8 * rowCount, 0, 0, executionSeconds, 0)
        .withAttainedSeconds(attainedSeconds);
  }
}
