package io.crosswind.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplannerTest {
  private static final double EXPECTED_ROW_COUNT = 10_000;

  private final Plan currentPlan = createPlan("current");
  private final Plan otherPlan = createPlan("other");
  private final Map<Plan, Double> remainingSeconds = new HashMap<>();
  private int searchCount;
  private double attainedSeconds;
  private long modelChangeCount;
  private final Replanner replanner =
      new Replanner(
          (_, _, _) -> {
            searchCount++;
            return otherPlan;
          },
          new SplittableRandom(1),
          false);

  @BeforeEach
  void expectTenSeconds() {
    replanner.getSchedule().expectRemainder(createPrediction(10), 0);
    replanner.getSchedule().isReviewDue(modelChangeCount, 0);
  }

  @Test
  void doesNotSearchWhilePlanIsInsideItsRanges() {
    assertThat(reviewPlan(0.5, 9.5, 1, 31_000)).isEmpty();
    assertThat(searchCount).isZero();
  }

  @Test
  void reviewsBeforeTheIntervalOnlyAfterModelChange() {
    assertThat(reviewPlan(0.3, 9.7, 1, 0)).isEmpty();
    assertThat(replanner.getSchedule().isReviewDue(0, 0.9)).isFalse();
    assertThat(replanner.getSchedule().isReviewDue(1, 0.9)).isTrue();
  }

  @Test
  void switchesWhenRowCountLeavesItsRange() {
    assertThat(reviewPlan(0.01, 10, 1, 31_001).orElseThrow().reason())
        .contains("expected 10000 rows, observed 31001");
  }

  @Test
  void reviewsWhenFirstChunkImpliesTooManyRows() {
    replanner
        .getSchedule()
        .observeStage(
            currentPlan.stages().getFirst(),
            new StageProgress(
                StageProgress.State.RUNNING,
                1_000,
                0,
                0,
                0,
                0.1,
                0,
                0,
                0.1,
                new StageProgress.ScanProgress(0.01, 0.1)));
    assertThat(replanner.getSchedule().isReviewDue(modelChangeCount, 0.1)).isTrue();
  }

  @Test
  void reportsEachRowViolationOnce() {
    assertThat(reviewPlan(0.01, 10, 9.9, 50_000)).isEmpty();
    assertThat(reviewPlan(0.4, 9.6, 1, 60_000)).isEmpty();
    assertThat(searchCount).isEqualTo(1);
  }

  @Test
  void reviewsAgainWhenStageWithSurplusRowsFinishes() {
    assertThat(reviewPlan(0.01, 10, 9.9, 50_000)).isEmpty();
    replanner
        .getSchedule()
        .observeStage(
            currentPlan.stages().getFirst(),
            new StageProgress(StageProgress.State.FINISHED, 60_000, 0, 0, 0, 0.02, 0));
    assertThat(replanner.getSchedule().isReviewDue(modelChangeCount, 0.02)).isTrue();
  }

  @Test
  void switchesWhenFinishTimeSlips() {
    PlanSwitch planSwitch = reviewPlan(0.5, 12.7, 1, 0).orElseThrow();
    assertThat(planSwitch.reason())
        .isEqualTo("slower than planned: expected to finish at 10000 ms, now predicted 13200 ms");
    assertThat(planSwitch.plan()).isEqualTo(otherPlan);
    assertThat(planSwitch.gainSeconds()).isEqualTo(12.7 - 1);
  }

  @Test
  void staysWhenGainIsBelowUncertainty() {
    modelChangeCount++;
    assertThat(reviewPlan(0.5, 20, 17.1, 0)).isEmpty();
    assertThat(searchCount).isEqualTo(1);
  }

  @Test
  void staysWhenCandidateMayHaveTheSameOverrun() {
    attainedSeconds = 5;
    assertThat(reviewPlan(5, 10, 2, 0)).isEmpty();
    assertThat(searchCount).isEqualTo(1);
  }

  @Test
  void abandonsMuchWorkOnlyIfTheSwitchStillWinsLater() {
    attainedSeconds = 20;
    assertThat(reviewPlan(20, 200, 10, 0)).isEmpty();
    assertThat(reviewPlan(21, 9, 10, 0)).isEmpty();
    assertThat(reviewPlan(23, 200, 10, 0)).isEmpty();
    assertThat(reviewPlan(24, 200, 10, 0)).isPresent();
  }

  @Test
  void noticesFasterPlanWithoutViolation() {
    assertThat(reviewPlan(1.0, 9, 1, 0)).isPresent();
  }

  @Test
  void stopsSwitchingAsEachSwitchRaisesTheUncertainty() {
    long switchCount =
        IntStream.rangeClosed(1, 20)
            .filter(second -> reviewPlan(2.0 * second, 10, 0, 0).isPresent())
            .count();
    assertThat(switchCount).isEqualTo(6);
  }

  private Optional<PlanSwitch> reviewPlan(
      double elapsedSeconds, double currentSeconds, double otherSeconds, long rowCount) {
    remainingSeconds.put(currentPlan, currentSeconds);
    remainingSeconds.put(otherPlan, otherSeconds);
    Stage stage = currentPlan.stages().getFirst();
    var dispatched =
        new ExecutionProgress.DispatchedStage(
            stage,
            new StageProgress(StageProgress.State.RUNNING, rowCount, 0, 0, 0, elapsedSeconds, 0)
                .withAttainedSeconds(attainedSeconds),
            List.of());
    replanner.getSchedule().observeStage(stage, dispatched.progress());
    if (!replanner.getSchedule().isReviewDue(modelChangeCount, elapsedSeconds)) {
      return Optional.empty();
    }
    return replanner.reviewPlan(
        currentPlan,
        new ExecutionProgress(Map.of(stage.id(), dispatched), Map.of(), Set.of(), Set.of()),
        createCostModel(),
        elapsedSeconds,
        _ -> false);
  }

  /** Only {@code predictPlan} is called. */
  private CostModel createCostModel() {
    return Reflection.newProxy(
        CostModel.class,
        (_, _, arguments) -> createPrediction(remainingSeconds.get((Plan) arguments[0])));
  }

  private static Prediction createPrediction(double seconds) {
    return new Prediction(seconds, seconds, 0, seconds, Map.of());
  }

  private static Plan createPlan(String sql) {
    WorkEstimate.Work work = new WorkEstimate.Work(EXPECTED_ROW_COUNT, 1, 1);
    Stage stage =
        Stage.create(
            new Site.Node("us", 0),
            new Operation.LocalSql(sql),
            List.of(),
            1,
            new WorkEstimate(0, work, 0.7));
    return new Plan(
        List.of(stage),
        new Input(List.of(stage.id()), Projection.ofAllColumns(1), List.of(), false, List.of()));
  }
}
