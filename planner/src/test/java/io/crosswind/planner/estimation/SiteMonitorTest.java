package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.Quantity;
import io.crosswind.planner.cost.QueryCorrections;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.TableName;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SiteMonitorTest {
  private static final Quantity SECONDS = Quantity.Kind.STARTUP_SECONDS.of(7);
  private static final WorkEstimate.Work PRIOR = new WorkEstimate.Work(100, 1000, 0.1);

  private static final TableName TABLE = new TableName("public", "t");

  /** 0.2 s of CPU time and 1.8 s of reading. */
  private static final WorkEstimate.Work IO_BOUND_PRIOR =
      new WorkEstimate.Work(
          100,
          1000,
          0.2,
          List.of(new PageReads(TABLE, 1_000_000, PageReads.Access.INDEX, 0, 1800)));

  private final SiteMonitor site = new SiteMonitor(1);
  private final WorkModel workModel = new WorkModel();
  private double nowSeconds;

  @BeforeEach
  void probeIdleServer() {
    site.setDisk(
        0, new DiskState(1e-5, 1e-3, Map.of(), new DiskState.TableCache(0), DiskState.Scans.NONE));
    recordProbes(1, 0, 3);
  }

  @Test
  void exclusiveStageTakesEverySlotInTheBacklog() {
    SiteMonitor.TrackedStage stage = site.addStage(nowSeconds, estimateWork(PRIOR));

    site.setExclusive(stage, /* isExclusive= */ true);
    assertThat(site.getState(nowSeconds, 6).backlog().countStages()).isEqualTo(6);

    site.setExclusive(stage, /* isExclusive= */ false);
    assertThat(site.getState(nowSeconds, 6).backlog().countStages()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "a stage that is blocked at a source counts as if it were queued at the node",
      withExceptions = AssertionError.class)
  void exclusiveStageThatWaitsForItsInputsDoesNotTakeEverySlot() {
    SiteMonitor.TrackedStage stage = site.addStage(nowSeconds, estimateWork(PRIOR));
    site.setExclusive(stage, /* isExclusive= */ true);
    nowSeconds += 30;
    site.recordProgress(
        nowSeconds, stage, new StageProgress(StageProgress.State.WAITING, 0, 0, 30, 0, 0, 0));

    assertThat(site.getState(nowSeconds, 6).backlog().countStages()).isLessThanOrEqualTo(1);
  }

  @Test
  void followsLoadStepAfterOneProbe() {
    recordProbes(4, 0, 1);
    assertThat(getLoad().computeSlowdown(1)).isCloseTo(4, withinPercentage(5));
    assertThat(site.getLoad().getChangeCount()).isEqualTo(1);
  }

  @Test
  void takesBackServiceCreditedBetweenLoadStepAndItsDetection() {
    LoadProber prober = site.getProber();
    SiteMonitor.TrackedStage stage = site.addStage(nowSeconds, estimateWork(PRIOR));
    site.recordProgress(
        nowSeconds, stage, new StageProgress(StageProgress.State.RUNNING, 0, 0, 0, 0, 0, 0));
    for (int busyCount : new int[] {0, 9}) {
      nowSeconds += 1;
      site.recordBusyCount(nowSeconds, prober.chooseProbe(nowSeconds, 0), busyCount);
    }
    nowSeconds += 0.5;
    assertThat(prober.chooseProbe(nowSeconds, 0)).isEqualTo(LoadProber.ProbeKind.GAP);
    site.recordProbe(nowSeconds, 11, 1);
    assertThat(site.getAttainedService(stage)).isCloseTo(1.5 + 1.0 / 10, withinPercentage(2));
  }

  @Test
  void learnsNothingFromStagesOfForcedPlans() {
    for (int index = 0; index < 10; index++) {
      runStage(new WorkEstimate(0, PRIOR, 0.05).withoutLearning(), 0.5, 0);
      recordProbes(1, 0, 1);
    }
    assertThat(getLoad().computeSlowdown(1)).isCloseTo(1, withinPercentage(5));
  }

  @Test
  void believesThatLoadEndedWithItsSessionsBeforeTheNextGapProbe() {
    recordProbes(12, 0, 1);
    site.recordBusyCount(nowSeconds, LoadProber.ProbeKind.GAP, 11);
    nowSeconds += 0.5;
    site.recordBusyCount(nowSeconds, LoadProber.ProbeKind.ACTIVITY, 0);

    assertThat(getLoad().computeSlowdown(1)).isLessThan(1.5);
  }

  @Test
  void doesNotCountOwnStagesAsBackground() {
    recordProbes(4, 3, 5);
    assertThat(getLoad().computeSlowdown(1)).isCloseTo(1, withinPercentage(5));
    assertThat(getLoad().computeSlowdown(4)).isCloseTo(4, withinPercentage(5));
  }

  @Test
  void learnsCoreCountFromUnslowedProbes() {
    recordProbes(1, 3, 3);
    assertThat(getLoad().coreCount()).isEqualTo(4);
    assertThat(getLoad().computeSlowdown(4)).isCloseTo(1, withinPercentage(5));
  }

  @Test
  void forgetsCoreCountThatOwnStagesContradict() {
    site.recordBusyCount(nowSeconds, LoadProber.ProbeKind.ACTIVITY, 0);
    recordProbes(1, 3, 10);
    recordProbes(3, 2, 3);

    assertThat(getLoad().coreCount()).isEqualTo(1);
    assertThat(getLoad().computeSlowdown(1)).isCloseTo(1, withinPercentage(15));
  }

  @Test
  void learnsIdleWorkFromStagesUnderLoad() {
    recordProbes(4, 0, 2);
    for (int index = 0; index < 10; index++) {
      runStage(1.2, 0);
    }
    assertThat(getExpectedSeconds()).isCloseTo(0.3, withinPercentage(10));
    assertThat(site.getLoad().getSlowdown(nowSeconds)).isCloseTo(4, withinPercentage(10));
  }

  @Test
  void attributesNetworkTimeToNeitherWorkNorLoad() {
    for (int index = 0; index < 10; index++) {
      runStage(2.1, 2);
    }
    assertThat(getExpectedSeconds()).isCloseTo(0.1, withinPercentage(5));
    assertThat(getLoad().computeSlowdown(1)).isCloseTo(1, withinPercentage(5));
  }

  @Test
  void attributesSlowdownThatProbesMissToLoadAndForgetsIt() {
    for (int index = 0; index < 20; index++) {
      runStage(0.1, 0);
    }
    for (int index = 0; index < 4; index++) {
      runStage(0.5, 0);
      recordProbes(1, 0, 1);
    }
    assertThat(getLoad().computeSlowdown(1)).isCloseTo(5, withinPercentage(25));
    assertThat(getExpectedSeconds()).isCloseTo(0.1, withinPercentage(15));
    nowSeconds += 60;
    assertThat(getLoad().computeSlowdown(1)).isCloseTo(1, withinPercentage(10));
  }

  @Test
  void keepsCoreCountWhileBackgroundLoadFillsTheCores() {
    recordProbes(1, 3, 3);
    recordProbes(4, 0, 1);
    recordProbes(5, 4, 60);
    assertThat(getLoad().coreCount()).isEqualTo(4);
    assertThat(getLoad().computeSlowdown(1)).isCloseTo(4, withinPercentage(10));
  }

  @Test
  void appliesTheCacheMissesOfOneShapeToOthersThatReadAsMuch() {
    runIoBoundStages(1, 0.6, 20);
    var untried =
        new WorkEstimate.Work(
            1, 1, 0, List.of(new PageReads(TABLE, 1_000_000, PageReads.Access.INDEX, 0, 3_600)));
    assertThat(getLoad().predictSeconds(untried)).isCloseTo(1, withinPercentage(25));
  }

  @Test
  void doesNotApplyCpuContentionToStorageWait() {
    runIoBoundStages(1, 2, 10);
    recordProbes(4, 0, 3);
    runIoBoundStages(1, 2.6, 10);
    assertThat(getLoad().computeSlowdown(1)).isCloseTo(1.3, withinPercentage(15));
    assertThat(getLoad().computeSlowdown(1, 0)).isCloseTo(4, withinPercentage(10));
    assertThat(getIoBoundSeconds()).isCloseTo(2, withinPercentage(10));
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "8, 4"})
  void learnsWhetherConcurrentStagesShareTheDevice(double seconds, double expectedSlowdown) {
    runIoBoundStages(1, 2, 20);
    for (int index = 0; index < 10; index++) {
      runIoBoundStages(4, seconds, 1);
      runIoBoundStages(1, 2, 1);
    }
    assertThat(getLoad().computeSlowdown(4)).isCloseTo(expectedSlowdown, withinPercentage(25));
    assertThat(getIoBoundSeconds()).isCloseTo(2, withinPercentage(20));
  }

  @Test
  void followsStorageLoadFromBusySessionsWithoutAStage() {
    recordBusyCounts(0);
    runIoBoundStages(1, 2, 20);
    recordBusyCounts(3);
    runIoBoundStages(1, 8, 5);
    recordBusyCounts(0);
    assertThat(site.getSlowdown(nowSeconds)).isLessThan(1.2);
    long changeCount = site.getChangeCount();
    recordBusyCounts(3);
    assertThat(site.getSlowdown(nowSeconds)).isCloseTo(4, withinPercentage(20));
    assertThat(site.getChangeCount()).isGreaterThan(changeCount);
    assertThat(getLoad().computeSlowdown(1, 0)).isCloseTo(1, withinPercentage(10));
    assertThat(getIoBoundSeconds()).isCloseTo(2, withinPercentage(20));
  }

  @Test
  void forecastsEndOfLoadFromEarlierEpisodes() {
    holdSlowdown(1, 30);
    holdSlowdown(4, 10);
    assertThat(getLoad().forecast().persistenceSeconds()).isGreaterThanOrEqualTo(60);
    for (int index = 0; index < 3; index++) {
      holdSlowdown(1, 30);
      holdSlowdown(4, 10);
    }
    holdSlowdown(1, 30);
    holdSlowdown(4, 4);
    assertThat(getLoad().forecast().persistenceSeconds()).isBetween(5.0, 8.0);
    assertThat(getLoad().forecast().laterSlowdown()).isBetween(1.1, 1.4);
    holdSlowdown(4, 60);
    assertThat(getLoad().forecast().persistenceSeconds()).isGreaterThan(60);
  }

  @Test
  void staysBoundedAfterAbsurdEstimates() {
    var absurd = new WorkEstimate.Work(100, 1000, 1e30);
    for (int index = 0; index < 200; index++) {
      runStage(new WorkEstimate(1, absurd, 0.7), 0.001, 0);
      runStage(0.1, 0);
      recordProbes(1, 0, 1);
    }
    assertThat(getExpectedSeconds() * getLoad().computeSlowdown(1))
        .isCloseTo(0.1, withinPercentage(30));
  }

  @Test
  void keepsLearningAfterStageWhoseEstimateIsNotFinite() {
    runStage(new WorkEstimate(1, new WorkEstimate.Work(1, 1, Double.NaN), 0.7), 0.1, 0);
    for (int index = 0; index < 5; index++) {
      runStage(estimateWork(PRIOR), 0.2, 0);
    }
    assertThat(getExpectedSeconds()).isCloseTo(0.2, withinPercentage(15));
  }

  @Test
  void repeatsGapProbeThatFoundNewSessions() {
    var load = new LoadEstimator(1);
    var prober = new LoadProber(load);
    assertThat(prober.chooseProbe(0, 0)).isEqualTo(LoadProber.ProbeKind.GAP);
    load.recordProbe(0, 1, 0);
    prober.recordBusyCount(LoadProber.ProbeKind.GAP, 3);
    assertThat(prober.chooseProbe(0.5, 0)).isEqualTo(LoadProber.ProbeKind.GAP);
    load.recordProbe(0.5, 1, 0);
    prober.recordBusyCount(LoadProber.ProbeKind.GAP, 3);
    assertThat(prober.chooseProbe(1, 0)).isEqualTo(LoadProber.ProbeKind.ACTIVITY);
  }

  @Test
  void countsStageAsBacklogUntilFinalState() {
    SiteMonitor.TrackedStage stage = site.addStage(nowSeconds, estimateWork(PRIOR));
    assertThat(getLoad().backlog().sumIdleSeconds()).isEqualTo(0.1);
    site.recordProgress(nowSeconds, stage, createProgress(StageProgress.State.RUNNING, 0, 0));
    nowSeconds += 5;
    assertThat(getLoad().backlog().sumIdleSeconds()).isGreaterThan(4);
    site.recordProgress(nowSeconds, stage, createProgress(StageProgress.State.CANCELLED, 5, 0));
    assertThat(getLoad().backlog().countStages()).isZero();
  }

  @Test
  void keepsGapProbesWithinCpuBudget() {
    int gapProbeCount = 0;
    for (; nowSeconds < 600; nowSeconds += 0.05) {
      site.getProber().requestGapProbe();
      gapProbeCount +=
          site.getProber().chooseProbe(nowSeconds, 0) == LoadProber.ProbeKind.GAP ? 1 : 0;
    }
    assertThat(gapProbeCount * LoadProber.GAP_PROBE_SECONDS / 600).isBetween(0.003, 0.007);
  }

  private void recordProbes(double slowdown, int ownStageCount, int count) {
    for (int index = 0; index < count; index++) {
      nowSeconds += 1;
      site.recordProbe(nowSeconds, slowdown, ownStageCount);
    }
  }

  private void holdSlowdown(double slowdown, int seconds) {
    for (int index = 0; index < seconds; index++) {
      recordProbes(slowdown, 0, 1);
      site.checkStages(nowSeconds);
    }
  }

  /** Probes for 2 s a server whose cores are idle. */
  private void recordBusyCounts(int busyCount) {
    for (int index = 0; index < 4; index++) {
      nowSeconds += 0.5;
      LoadProber.ProbeKind kind = site.getProber().chooseProbe(nowSeconds, 0);
      if (kind == LoadProber.ProbeKind.GAP) {
        site.recordProbe(nowSeconds, 1, 0);
      }
      site.recordBusyCount(nowSeconds, kind, busyCount);
    }
  }

  /** Runs rounds of {@code stageCount} concurrent stages that are in I/O wait 90% of the time. */
  private void runIoBoundStages(int stageCount, double seconds, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      var work = estimateWork(IO_BOUND_PRIOR);
      List<SiteMonitor.TrackedStage> stages =
          Stream.generate(() -> site.addStage(nowSeconds, work)).limit(stageCount).toList();
      stages.forEach(stage ->
          site.recordProgress(
              nowSeconds, stage, createProgress(StageProgress.State.RUNNING, 0, 0)));
      nowSeconds += seconds;
      var finished =
          new StageProgress(
              StageProgress.State.FINISHED, 100, 1000, 0, 0, seconds, 0, 0.9 * seconds, 0, null);
      stages.forEach(stage -> finishStage(stage, IO_BOUND_PRIOR, finished));
      nowSeconds += 3;
      site.checkStages(nowSeconds);
    }
  }

  private void runStage(double executionSeconds, double networkSeconds) {
    runStage(estimateWork(PRIOR), executionSeconds, networkSeconds);
  }

  private void runStage(WorkEstimate work, double executionSeconds, double networkSeconds) {
    SiteMonitor.TrackedStage stage = site.addStage(nowSeconds, work);
    site.recordProgress(nowSeconds, stage, createProgress(StageProgress.State.RUNNING, 0, 0));
    nowSeconds += executionSeconds;
    var finished = createProgress(StageProgress.State.FINISHED, executionSeconds, networkSeconds);
    if (work.logicalKey() == 0) {
      finishStage(stage, PRIOR, finished);
    } else {
      site.recordProgress(nowSeconds, stage, finished);
    }
  }

  /** Learns the reported work, as a coordinator does. */
  private void finishStage(
      SiteMonitor.TrackedStage stage, WorkEstimate.Work prior, StageProgress finished) {
    site.recordProgress(nowSeconds, stage, finished);
    double seconds =
        site.getAttainedCpuSeconds(stage, finished)
            * (1 - finished.networkSeconds() / finished.executionSeconds());
    var _ =
        workModel.recordSample(
            new WorkModel.Sample(SECONDS, 0, Math.log(seconds / prior.cpuSeconds()), 1));
  }

  private WorkEstimate estimateWork(WorkEstimate.Work prior) {
    var corrections = new QueryCorrections();
    corrections.attachModel(workModel, 0);
    Quantity.Term seconds = corrections.correctTerm(prior.cpuSeconds(), SECONDS);
    return new WorkEstimate(
        0,
        new WorkEstimate.Work(
            prior.rowCount(), prior.byteCount(), seconds.amount(), prior.pageReads()),
        corrections.computeDeviation(List.of(seconds)));
  }

  private static StageProgress createProgress(
      StageProgress.State state, double executionSeconds, double networkSeconds) {
    return new StageProgress(state, 100, 1000, 0, 0, executionSeconds, networkSeconds);
  }

  private double getIoBoundSeconds() {
    return getLoad().computeIdleSeconds(estimateWork(IO_BOUND_PRIOR).expected());
  }

  private double getExpectedSeconds() {
    return estimateWork(PRIOR).expected().cpuSeconds();
  }

  private LoadState getLoad() {
    return site.getState(nowSeconds, 8);
  }
}
