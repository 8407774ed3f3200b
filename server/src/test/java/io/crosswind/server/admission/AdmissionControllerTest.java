package io.crosswind.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadForecast;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.StorageState;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.KeyedScan;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.config.LimitsConfig;
import io.crosswind.server.postgres.TestPostgres;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class AdmissionControllerTest {
  private static final Site.Server ORDERS = new Site.Server("orders", "orders", "eu", 0);
  private static final Site.Server CRM = new Site.Server("crm", "crm", "us", 0);
  private static final LoadState IDLE = LoadState.of(1, 4, 1);

  private final FixedTelemetry telemetry = new FixedTelemetry();
  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicReference<SiteStalls> localStalls = new AtomicReference<>(SiteStalls.NONE);
  private final AtomicLong maxQueueMillis = new AtomicLong(10_000);
  private final AdmissionController admission =
      new AdmissionController(
          telemetry,
          () -> new LimitsConfig(maxQueueMillis.get(), 1, 1, 1, 1, 0),
          localStalls::get,
          nowNanos::get);

  private final List<Reservation> reservations = new ArrayList<>();

  @BeforeEach
  void buildCluster() {
    telemetry
        .cluster
        .addNode("us", "us", IDLE)
        .addNode("eu", "eu", IDLE)
        .addServer(ORDERS, "eu", IDLE, LinkState.of(0.002, 1e9))
        .addServer(CRM, "us", IDLE, LinkState.of(0.002, 1e9))
        .addSymmetricLink("us", "eu", LinkState.of(0.1, 1e6));
  }

  @Test
  void refusesBeyondMaxQueueTimeOnlyAtTheSaturatedServer() {
    assertThat(admitUntilRefusal("ann", createPlan(ORDERS, 0.25, 100)).message())
        .contains("server \"orders\"");
    assertThat(reservations).hasSize(41);
    assertThat(findRefusal("ann", createPlan(CRM, 0.25, 100))).isNull();
    assertThat(findRefusal("ann", createPlan(ORDERS, 0.001, 100))).isNull();
  }

  @Test
  void refusesALookupWhileOverdueStatementsHoldEveryConnection() {
    reportStalls(new SiteStalls(0, 0, Map.of("orders", 3.0)));

    assertThat(findRefusal("ann", createPlan(ORDERS, 0.001, 100)).message())
        .contains("server \"orders\"");
    assertThat(findRefusal("ann", createPlan(CRM, 0.001, 100))).isNull();
  }

  @Test
  void refusesLargeQueriesWhoseTransfersExceedTheNodesCpu() {
    Plan scan = createPlan(CRM, 0.001, 50e6);
    Stage consumer =
        Stage.create(
            new Site.Node("us", 0),
            new Operation.LocalSql(""),
            List.of(scan.result()),
            1,
            new WorkEstimate(2, new WorkEstimate.Work(1, 10, 0.05), 0.7));
    var plan =
        new Plan(
            List.of(scan.stages().getFirst(), consumer),
            new Input(
                List.of(consumer.id()),
                Projection.ofAllColumns(1),
                List.of(ValueType.of("text")),
                false,
                List.of()));

    assertThat(admitUntilRefusal("ann", plan).message()).contains("node \"us\"");
    assertThat(reservations).hasSizeBetween(5, 10);
    assertThat(findRefusal("ann", createPlan(CRM, 0.001, 100))).isNull();
  }

  @Test
  void refusesStoredQueriesWhoseCopiesSaturateALink() {
    Plan localExport = createPlan(CRM, 0.001, 4e6);
    for (int index = 0; index < 3; index++) {
      reservations.add(admitStoredQuery(localExport));
    }

    assertThatThrownBy(() -> admitStoredQuery(localExport))
        .hasMessageContaining("link from \"us\" to \"eu\"");
    assertThat(findRefusal("ann", localExport)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesLargeQueriesWhileEarlierOnesAreOverdueOnBusyCores(boolean haveChargesExpired) {
    Plan plan = createPlan(CRM, 0.01, 5e6);
    for (int index = 0; index < 4; index++) {
      assertThat(findRefusal("ann", plan)).isNull();
    }
    nowNanos.addAndGet(Duration.ofSeconds(6).toNanos());
    if (haveChargesExpired) {
      var _ = admission.pollQueues();
    }
    assertThat(findRefusal("ann", plan)).isNull();

    telemetry.isCpuSaturated = true;

    assertThat(findRefusal("ann", plan).message()).contains("node \"us\"");
    assertThat(findRefusal("ann", createPlan(CRM, 0.001, 100))).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "3, 0.01, 6, false", // Fewer than four may just have bad plans.
    "4, 0.01, 21, false", // After twice max_queue_ms, they are blocked or underestimated.
    "4, 4, 19, false", // The age of a long query is not a wait.
    "4, 0.01, 6, true" // They wait only for their clients.
  })
  void admitsLargeQueriesOnBusyCoresIfTheAgeOfEarlierOnesIsNoWait(
      int queryCount, double idleSeconds, int ageSeconds, boolean haveStagesEnded) {
    telemetry.cluster.addServer(CRM, "us", LoadState.of(64, 64, 1), LinkState.of(0.002, 1e9));
    telemetry.cluster.addNode("us", "us", LoadState.of(4, 4, 2));
    Plan plan = createPlan(CRM, idleSeconds, 5e6);
    for (int index = 0; index < queryCount; index++) {
      assertThat(findRefusal("ann", plan)).isNull();
    }
    nowNanos.addAndGet(Duration.ofSeconds(ageSeconds).toNanos());
    var _ = admission.pollQueues();
    if (haveStagesEnded) {
      reservations.forEach(reservation -> reservation.releaseStage(plan.stages().getFirst().id()));
      var _ = admission.pollQueues();
    }
    telemetry.isCpuSaturated = true;

    assertThat(findRefusal("ann", plan)).isNull();
  }

  @Test
  void refusesNoPredictedWaitAtTheHighestQueueLimit() {
    Plan plan = createPlan(ORDERS, 1e9, 1e15);
    maxQueueMillis.set(Integer.MAX_VALUE - 1);
    assertThatThrownBy(() -> admitTypicalPlans(plan, 100)).isInstanceOf(QueryException.class);

    maxQueueMillis.set(Integer.MAX_VALUE);

    admitTypicalPlans(plan, 100);
    reservations.add(admission.admitReader("ann", plan, /* isStored= */ true));
    assertThat(findRefusal("bob", createPlan(ORDERS, 0.001, 100))).isNull();
    assertThat(reservations.getLast().getStart()).isDone();
  }

  @Test
  void limitsOpenQueriesAtTheHighestQueueLimit() {
    maxQueueMillis.set(Integer.MAX_VALUE);
    telemetry.isCpuSaturated = true;

    assertThat(admitUntilRefusal("ann", createPlan(ORDERS, 0, 100)).message())
        .contains("3000 of them of user \"ann\"");
  }

  @Test
  void refusesReadersOfASharedResultWhoseCopiesSaturateALink() {
    Plan localExport = createPlan(CRM, 0.001, 1e6);
    for (int index = 0; index < 11; index++) {
      reservations.add(admission.admitReader("ann", localExport, /* isStored= */ true));
    }

    assertThatThrownBy(() -> admission.admitReader("ann", localExport, /* isStored= */ true))
        .hasMessageContaining("link from \"us\" to \"eu\"");
    assertThat(admission.admitReader("ann", localExport, /* isStored= */ false).getStart())
        .isDone();
  }

  @Test
  void chargesTheStoredCopiesOfRestartsAndTakeovers() {
    Plan localExport = createPlan(CRM, 0.001, 1e6);
    for (int index = 0; index < 20; index++) {
      reservations.add(admission.reserveQuery("ann", localExport, /* isStored= */ true));
    }

    assertThatThrownBy(() -> admission.admitReader("ann", localExport, /* isStored= */ true))
        .hasMessageContaining("link from \"us\" to \"eu\"");
  }

  @Test
  void refusesBeforePlanningOnceTheRecentPlansOfTheShapeWouldBeRefused() {
    Plan plan = createPlan(ORDERS, 0.25, 100);
    assertThatThrownBy(() -> admitTypicalPlans(plan, 100)).isInstanceOf(QueryException.class);

    assertThatThrownBy(() -> admission.preadmitQuery("ann", 1))
        .hasMessageContaining("server \"orders\"");
    assertThatNoException().isThrownBy(() -> admission.preadmitQuery("ann", 2));
  }

  @Test
  void countsQueriesThatAreBeingPlanned() {
    admitTypicalPlans(createPlan(ORDERS, 0.001, 1e6), 4);
    reservations.forEach(Reservation::close);
    List<AdmissionController.Preadmission> planning = new ArrayList<>();
    for (int index = 0; index < 11; index++) {
      planning.add(admission.preadmitQuery("ann", 1));
    }

    assertThatThrownBy(() -> admission.preadmitQuery("ann", 1)).hasMessageContaining("link");
    admission.preadmitQuery("bob", 1).close();
    planning.forEach(AdmissionController.Preadmission::close);
    assertThatNoException().isThrownBy(() -> admission.preadmitQuery("ann", 1));
  }

  @Test
  void refusesBeforePlanningIfTheQueriesBeingPlannedFillAServer() {
    recordPlans(createPlan(ORDERS, 0.25, 100));

    assertThat(countPreadmissions()).isBetween(40, 42);
  }

  @Test
  void countsAFifthOfEachStatementThatAGatewayMerges() {
    var keyedScan = new KeyedScan("", "", List.of(), List.of("1"), 0, 0.001, null);
    Operation operation = new Operation.SourceSql("", List.of()).withKeyedScan(keyedScan);
    recordPlans(createPlan(ORDERS, operation, new WorkEstimate.Work(10, 100, 0.25)));

    assertThat(countPreadmissions()).isBetween(200, 202);
  }

  @Test
  void countsTheQueriesThatOtherCoordinatorsArePlanning() {
    recordPlans(createPlan(ORDERS, 0.25, 100));
    List<AdmissionController.Preadmission> planning =
        Stream.generate(() -> admission.preadmitQuery("ann", 1)).limit(30).toList();
    admission.applyReport("eu", admission.pollQueues());
    planning.forEach(AdmissionController.Preadmission::close);
    var _ = admission.pollQueues();

    assertThat(countPreadmissions()).isBetween(20, 22);
  }

  @ParameterizedTest
  @CsvSource({"100, 60, false", "1000, 60, true", "1000, 130, false"})
  void refusesAnAdmittedQueryLateOnlyBeyondThreeTimesTheLimit(
      long planningMillis, int queryCount, boolean isAdmitted) {
    Plan plan = createPlan(ORDERS, 0.25, 100);
    recordPlans(plan);
    var preadmission = admission.preadmitQuery("ann", 1);
    for (int index = 0; index < queryCount; index++) {
      reservations.add(admission.reserveQuery("ann", plan, /* isStored= */ false));
    }
    nowNanos.addAndGet(Duration.ofMillis(planningMillis).toNanos());

    Throwable refusal =
        catchThrowable(() -> preadmission.admitPlan(plan, Double.POSITIVE_INFINITY, false, true));

    assertThat(refusal == null).isEqualTo(isAdmitted);
  }

  @ParameterizedTest
  @CsvSource({"0.01, 0, true", "0.01, 3, false", "0.25, 3, true"})
  void judgesAnAdmittedQueryAgainOnceAllPlansOfItsShapeAreMuchLarger(
      double earlierSeconds, int largePlanCount, boolean isAdmitted) {
    Plan largePlan = createPlan(ORDERS, 0.25, 100);
    recordPlans(createPlan(ORDERS, earlierSeconds, 100));
    admitTypicalPlans(createPlan(ORDERS, 0.01, 100), 1);
    var preadmission = admission.preadmitQuery("ann", 1);
    admitTypicalPlans(largePlan, largePlanCount);
    for (int index = 0; index < 60; index++) {
      reservations.add(admission.reserveQuery("ann", largePlan, /* isStored= */ false));
    }
    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());

    Throwable refusal =
        catchThrowable(
            () -> preadmission.admitPlan(largePlan, Double.POSITIVE_INFINITY, false, true));

    assertThat(refusal == null).isEqualTo(isAdmitted);
  }

  @Test
  void firstPlanOfAShapeAdmitsTheQueriesThatAwaitIt() {
    var first = admission.preadmitQuery("ann", 1);
    CompletableFuture<Boolean> firstPlan =
        admission.preadmitQuery("bob", 1).findPendingPlan().orElseThrow();
    assertThat(first.isAdmitted()).isFalse();
    assertThat(firstPlan).isNotDone();

    var _ = first.admitPlan(createPlan(ORDERS, 0.25, 100), 1, false, /* isTypical= */ true);

    assertThat(firstPlan).isDone();
    assertThat(admission.preadmitQuery("bob", 1).isAdmitted()).isTrue();
  }

  @Test
  void queriesThatTooFewPlansWouldRefuseAwaitOneFurtherPlan() {
    Plan plan = createPlan(ORDERS, 0.25, 100);
    admitTypicalPlans(plan, 1);
    for (int index = 0; index < 50; index++) {
      reservations.add(admission.reserveQuery("ann", plan, /* isStored= */ false));
    }

    assertThat(admission.preadmitQuery("ann", 1).findPendingPlan()).isEmpty();
    assertThat(admission.preadmitQuery("ann", 1).findPendingPlan()).isPresent();
  }

  @Test
  void failedFirstPlanReleasesTheQueriesThatAwaitIt() {
    var first = admission.preadmitQuery("ann", 1);
    CompletableFuture<Boolean> firstPlan =
        admission.preadmitQuery("bob", 1).findPendingPlan().orElseThrow();

    first.close();

    assertThat(firstPlan).isDone();
  }

  @Test
  void plansOneQueryOfARefusedShapeOnceItsPlansAreOld() {
    Plan plan = createPlan(ORDERS, 0.25, 100);
    assertThatThrownBy(() -> admitTypicalPlans(plan, 100)).isInstanceOf(QueryException.class);
    nowNanos.addAndGet(Duration.ofSeconds(4).toNanos());

    var preadmission = admission.preadmitQuery("ann", 1);
    assertThatThrownBy(() -> admission.preadmitQuery("ann", 1)).isInstanceOf(QueryException.class);
    var _ =
        preadmission.admitPlan(
            createPlan(CRM, 0.25, 100), Double.POSITIVE_INFINITY, false, /* isTypical= */ true);
    assertThatNoException().isThrownBy(() -> admission.preadmitQuery("ann", 1));
  }

  @Test
  void admitsABurstOfAShapeThatWasLastPlannedOnACongestedLink() {
    Plan plan = createPlan(ORDERS, 0.001, 1e6);
    assertThatThrownBy(() -> admitTypicalPlans(plan, 100)).isInstanceOf(QueryException.class);
    reservations.forEach(Reservation::close);
    telemetry.cluster.addSymmetricLink("us", "eu", LinkState.of(0.1, 1e9));
    nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());

    for (int index = 0; index < 50; index++) {
      assertThatNoException().isThrownBy(() -> admission.preadmitQuery("ann", 1));
    }
  }

  @Test
  void plansEachQueryWhoseConstantsChooseItsSources() {
    var _ = admitUntilRefusal("ann", createPlan(ORDERS, 0.25, 100));

    assertThatNoException().isThrownBy(() -> admission.preadmitQuery("ann", 1));
  }

  @Test
  void forgetsALocalStallAsSoonAsItEnds() {
    localStalls.set(new SiteStalls(0, 0, Map.of("crm", 5.0)));
    var _ = admission.pollQueues();
    assertThat(findRefusal("ann", createPlan(CRM, 0.001, 100))).isNotNull();

    localStalls.set(SiteStalls.NONE);

    assertThat(findRefusal("ann", createPlan(CRM, 0.001, 100))).isNull();
  }

  @Test
  void cheapQueryStartsAtOnceBehindAFullQueue() {
    Site.Node node = new Site.Node("us", 0);
    for (int index = 0; index < 60; index++) {
      assertThat(findRefusal("user" + index, createPlan(node, 0.03, 100))).isNull();
    }
    assertThat(reservations.getLast().getStart()).isNotDone();

    assertThat(findRefusal("bob", createPlan(node, 0.02, 100))).isNull();

    assertThat(reservations.getLast().getStart()).isDone();
  }

  @Test
  void queriesThatWaitForASlowSourceNeitherQueueNorAreRefusedAtANode() {
    telemetry.cluster.addServer(CRM, "us", LoadState.of(64, 64, 1), LinkState.of(0.002, 1e9));
    for (int index = 0; index < 40; index++) {
      assertThat(findRefusal("user" + index, createPlan(CRM, 3, 3e7))).isNull();
      assertThat(reservations.getLast().getStart()).isDone();
      var _ = admission.pollQueues();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void shortStatementHoldsNoCapacityOfANodeWhileItReadsItsDisk(float cachedShare, boolean isIdle) {
    var disk =
        new DiskState(
            3e-5, 1e-4, Map.of(), new DiskState.TableCache(cachedShare), DiskState.Scans.NONE);
    telemetry.cluster.addServer(
        CRM,
        "us",
        IDLE.withStorageAndForecast(new StorageState(0, 1, 0, disk), LoadForecast.CONSTANT),
        LinkState.of(0.002, 1e9));
    var reads =
        new PageReads(new TableName("public", "t"), 1 << 22, PageReads.Access.INDEX, 0, 1000);
    Plan plan = createPlan(CRM, new WorkEstimate.Work(10, 1e6, 0.01, List.of(reads)));
    ClusterCostModel model = telemetry.getCostModel();

    assertThat(QueryDemand.create(Demand.listDemands(plan, model), model, 10).isIdleAtNodes(model))
        .isEqualTo(isIdle);
  }

  @Test
  void idleCursorsHoldNoCapacityOfANode() {
    Plan plan = createPlan(CRM, 0.001, 3e7);
    for (int index = 0; index < 40; index++) {
      assertThat(findRefusal("ann", plan)).isNull();
      assertThat(reservations.getLast().getStart()).isDone();
      reservations.getLast().releaseStage(plan.stages().getFirst().id());
      var _ = admission.pollQueues();
    }
  }

  @Test
  void refusesAtSaturatedLink() {
    assertThat(admitUntilRefusal("ann", createPlan(ORDERS, 0.001, 1e6)).message())
        .contains("link from \"eu\" to \"us\"");
    assertThat(reservations).hasSize(11);
  }

  @Test
  void countsOtherCoordinatorsTransfersUntilTheirReportExpires() {
    Plan plan = createPlan(ORDERS, 0.001, 1e6);
    var _ = admitUntilRefusal("ann", plan);
    admission.applyReport("eu", admission.pollQueues());
    reservations.forEach(Reservation::close);
    reservations.clear();
    nowNanos.addAndGet(AdmissionController.MAX_REPORT_AGE.toNanos() - 1);
    assertThat(admission.pollQueues().entries()).isEmpty();

    assertThat(admitUntilRefusal("bob", plan).message()).contains("link from \"eu\" to \"us\"");
    assertThat(reservations).hasSizeBetween(2, 3);
    assertThat(findRefusal("bob", createPlan(ORDERS, 0.001, 100))).isNull();
    nowNanos.addAndGet(2);
    var _ = admission.pollQueues();
    assertThat(findRefusal("bob", plan)).isNull();
  }

  @Test
  void reservationReportsTheWaitBehindEarlierTransfers() {
    var _ = admitUntilRefusal("ann", createPlan(ORDERS, 0.001, 1e6));

    assertThat(reservations).extracting(Reservation::getLinkWaitSeconds).startsWith(0.0, 1.0, 2.0);
    assertThat(reservations.getLast().getStartWaitSeconds()).isBetween(6.0, 8.0);
    assertThat(reservations.getLast().getStart()).isNotDone();
    assertThat(telemetry.reservedStages).hasSize(3);
  }

  @Test
  void refusesOnlyLongStatementsWhileOnlyReservedConnectionsAreFree() {
    reportStalls(new SiteStalls(0, 0, Map.of(), 0, Map.of("orders", 3.0)));

    assertThat(findRefusal("ann", createPlan(ORDERS, 0.2, 100)).message())
        .contains("server \"orders\"");
    assertThat(findRefusal("ann", createPlan(ORDERS, 0.001, 100))).isNull();
  }

  @Test
  void refusesCheapTransfersWhileEarlierOnesStarveInAnOverload() {
    Plan expensivePlan = createPlan(ORDERS, 0.001, 1e6);
    Plan cheapPlan = createPlan(ORDERS, 0.001, 5e4);
    telemetry.cluster.addServer(ORDERS, "sa", IDLE, LinkState.of(0.1, 1e6));
    var _ = admitUntilRefusal("ann", expensivePlan);
    assertThat(findRefusal("bob", cheapPlan)).isNull();
    telemetry.cluster.addSymmetricLink("us", "eu", LinkState.of(0.1, 1e9));

    for (int second = 0; second < 6; second++) {
      nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
      var _ = admission.pollQueues();
      assertThat(findRefusal("ann", expensivePlan)).isNotNull();
    }

    assertThat(findRefusal("bob", cheapPlan).message()).contains("link from \"sa\" to \"eu\"");
    assertThat(findRefusal("bob", createPlan(ORDERS, 0.001, 100))).isNull();
    reservations.forEach(Reservation::close);
    assertThat(findRefusal("bob", cheapPlan)).isNull();
  }

  @Test
  void admitsOtherUserWhileOneUserFillsTheQueue() {
    Plan plan = createPlan(ORDERS, 0.25, 100);
    var _ = admitUntilRefusal("ann", plan);
    assertThat(findRefusal("bob", plan)).isNull();
    assertThat(findRefusal("ann", plan)).isNotNull();
  }

  @Test
  void scalesUsersOwnBacklogByTheDrainRate() {
    Plan plan = createPlan(ORDERS, 0.25, 100);
    var _ = admitUntilRefusal("ann", plan);
    for (int index = 0; index < 3; index++) {
      assertThat(findRefusal("bob", plan)).isNull();
    }
    telemetry.backlogFactor = 4;
    assertThat(findRefusal("bob", plan)).isNotNull();
  }

  @Test
  void admitsLongStageBesideAnotherLongStage() {
    Plan plan = createPlan(ORDERS, 1e9, 100);
    assertThat(findRefusal("ann", plan)).isNull();
    assertThat(findRefusal("ann", plan)).isNull();
  }

  @Test
  void spreadsRetryHintsAroundThePredictedWait() {
    Plan plan = createPlan(ORDERS, 0.25, 100);
    var _ = admitUntilRefusal("ann", plan);
    Set<Long> hints =
        Stream.generate(() -> findRefusal("ann", plan).retryAfterMillis())
            .limit(20)
            .collect(Collectors.toSet());
    assertThat(hints).hasSizeGreaterThan(10).allMatch(hint -> hint >= 5_000 && hint <= 16_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 2, 30, true", "1, 2, 3, true", "1, 2, 30, false", "1, 0.4, 60, false"})
  void refusesAScanOnlyIfOthersWouldDelayIt(
      float cachedShare, float cpuSeconds, int runningCount, boolean isAdmitted) {
    var table = new TableName("public", "t");
    var reads = new PageReads(table, 1 << 22, PageReads.Access.CHUNKED_SCAN, 1 << 22, 0);
    Plan plan = createPlan(ORDERS, new WorkEstimate.Work(10, 100, cpuSeconds, List.of(reads)));
    var scans =
        new DiskState.Scans(
            Collections.nCopies(runningCount, new DiskState.RunningScan(table, 100, cpuSeconds)),
            1,
            2,
            1);
    var disk = new DiskState(3e-5, 1e-4, Map.of(), new DiskState.TableCache(cachedShare), scans);
    telemetry.cluster.addServer(
        ORDERS,
        "eu",
        IDLE.withStorageAndForecast(new StorageState(0, 1, 0, disk), LoadForecast.CONSTANT),
        LinkState.of(0.002, 1e9));
    for (int index = 0; index < runningCount; index++) {
      reservations.add(admission.reserveQuery("ann", plan, /* isStored= */ false));
    }
    telemetry.reservedStages.clear();
    assertThat(findRefusal("ann", plan) == null).isEqualTo(isAdmitted);
    assertThat(findRefusal("bob", createPlan(ORDERS, 0.001, 100))).isNull();
  }

  @Test
  void halvesTheQueueWhileTheOverloadLasts() {
    Plan plan = createPlan(ORDERS, 0.25, 100);
    var _ = admitUntilRefusal("ann", plan);

    reservations.subList(0, 10).forEach(Reservation::close);
    assertThat(findRefusal("ann", plan).message()).contains("while an overload lasts");
    reservations.subList(10, 21).forEach(Reservation::close);
    assertThat(findRefusal("ann", plan)).isNull();
    assertThat(findRefusal("ann", plan)).isNotNull();

    nowNanos.addAndGet(Duration.ofSeconds(4).toNanos());
    assertThat(findRefusal("ann", plan)).isNull();
  }

  @Test
  void limitsUnfinishedQueriesOnlyWhileTheCpuIsSaturated() {
    Plan plan = createPlan(ORDERS, 0, 100);
    telemetry.isCpuSaturated = true;
    assertThat(admitUntilRefusal("ann", plan).message()).contains("this node");
    assertThat(reservations)
        .hasSizeBetween(
            (int) (10 * CoordinatorQueue.QUERIES_PER_SECOND),
            (int) (10 * CoordinatorQueue.QUERIES_PER_SECOND) + 1);
    assertThat(findRefusal("bob", plan)).isNull();
    telemetry.isCpuSaturated = false;
    nowNanos.addAndGet(Duration.ofSeconds(4).toNanos());
    assertThat(findRefusal("ann", plan)).isNull();
  }

  @Test
  void admitsMoreQueriesWhileAPlanningQueueDrainsFasterThanAssumed() {
    Plan plan = createPlan(ORDERS, 0, 100);
    telemetry.isCpuSaturated = true;

    QueryError refusal =
        runInPlanningQueue(
            16,
            () -> {
              IntStream.range(0, 100).forEach(_ -> admission.runPlanning("ann", () -> true));
              return admitUntilRefusal("ann", plan);
            });

    assertThat(refusal.message()).contains("this node");
    assertThat(reservations).hasSizeGreaterThan((int) (10 * CoordinatorQueue.QUERIES_PER_SECOND));
  }

  @Test
  void refusalsEndWithTheCpuSaturationAlthoughQueriesKeepArriving() {
    Plan plan = createPlan(ORDERS, 0, 100);
    telemetry.isCpuSaturated = true;
    var _ = admitUntilRefusal("ann", plan);

    telemetry.isCpuSaturated = false;
    reservations.getFirst().close();

    // The test's clock stands still, so the last refusal never expires.
    TestPostgres.waitUntil(() -> findRefusal("ann", plan) == null);
  }

  @Test
  void queriesThatAwaitTheirClientsAreNoQueue() {
    Plan plan = createPlan(ORDERS, 0, 100);
    telemetry.isCpuSaturated = true;
    var _ = admitUntilRefusal("ann", plan);

    reservations.forEach(reservation -> reservation.releaseStage(plan.stages().getFirst().id()));
    reservations.getFirst().close();

    assertThat(findRefusal("ann", plan)).isNull();
  }

  @Test
  void oneUsersOpenQueriesLeaveCapacityToOthers() {
    Plan plan = createPlan(ORDERS, 0, 100);

    assertThat(admitUntilRefusal("ann", plan).message()).contains("3000 of them of user \"ann\"");
    assertThat(findRefusal("bob", plan)).isNull();
  }

  @Test
  void releasesEachChargeOnce() {
    Plan first = createPlan(ORDERS, 1, 1e6);
    Plan second = createPlan(CRM, 1, 1e6);
    Reservation reservation = admission.reserveQuery("ann", first, /* isStored= */ false);
    reservation.updatePlan(second);
    assertThat(telemetry.reservedStages).isEqualTo(second.stages());
    reservation.releaseStage(second.stages().getFirst().id());
    reservation.updatePlan(second);
    assertThat(telemetry.reservedStages).isEmpty();
    reservation.close();
    reservation.updatePlan(first);
    assertThat(telemetry.reservedStages).isEmpty();
  }

  private void reportStalls(SiteStalls stalls) {
    admission.applyReport("eu", new QueueReport(List.of(), stalls, Map.of()));
  }

  private Reservation admitStoredQuery(Plan plan) {
    return admission
        .preadmitQuery("ann", 1)
        .admitPlan(plan, Double.POSITIVE_INFINITY, /* isStored= */ true, false);
  }

  /** Gives the shape its history, and leaves no query. */
  private void recordPlans(Plan plan) {
    admitTypicalPlans(plan, ShapeDemands.PLAN_COUNT);
    reservations.forEach(Reservation::close);
  }

  private <T> T runInPlanningQueue(int queryCount, Supplier<T> action) {
    return queryCount == 0
        ? action.get()
        : admission.runPlanning("ann", () -> runInPlanningQueue(queryCount - 1, action));
  }

  private int countPreadmissions() {
    int count = 0;
    while (count < 1000 && catchThrowable(() -> admission.preadmitQuery("ann", 1)) == null) {
      count++;
    }
    return count;
  }

  private void admitTypicalPlans(Plan plan, int count) {
    for (int index = 0; index < count; index++) {
      try (var preadmission = admission.preadmitQuery("ann", 1)) {
        reservations.add(
            preadmission.admitPlan(plan, Double.POSITIVE_INFINITY, false, /* isTypical= */ true));
      }
    }
  }

  private QueryError admitUntilRefusal(String user, Plan plan) {
    return IntStream.range(0, 5_000)
        .mapToObj(_ -> findRefusal(user, plan))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  private QueryError findRefusal(String user, Plan plan) {
    try (var preadmission = admission.admitAnalysis(user, () -> admission.preadmitQuery(user, 1))) {
      reservations.add(
          preadmission.admitPlan(plan, Double.POSITIVE_INFINITY, false, /* isTypical= */ false));
      return null;
    } catch (QueryException refusal) {
      return refusal.getError();
    }
  }

  static Plan createPlan(Site site, double idleSeconds, double byteCount) {
    return createPlan(site, new WorkEstimate.Work(10, byteCount, idleSeconds));
  }

  private static Plan createPlan(Site site, WorkEstimate.Work work) {
    return createPlan(site, new Operation.SourceSql("", List.of()), work);
  }

  private static Plan createPlan(Site site, Operation operation, WorkEstimate.Work work) {
    Stage stage = Stage.create(site, operation, List.of(), 1, new WorkEstimate(1, work, 0.7));
    return new Plan(
        List.of(stage),
        new Input(
            List.of(stage.id()),
            Projection.ofAllColumns(1),
            List.of(ValueType.of("text")),
            false,
            List.of()));
  }
}
