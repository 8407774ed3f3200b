package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.QueryEstimate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EstimateCalibratorTest {
  private static final Prediction PREDICTION = new Prediction(0.2, 0.22, 0, 0.2, Map.of());

  private final EstimateCalibrator calibrator = new EstimateCalibrator();
  private double nowSeconds;

  @BeforeEach
  void runSingleQueries() {
    for (int index = 0; index < 30; index++) {
      runBurst(1, 0.08, 0.3);
    }
  }

  @Test
  void keepsEstimateOfSingleQueryAfterBurst() {
    runBurst(200, 1, 2);
    assertThat(startQuery().seconds()).isCloseTo(0.3, withinPercentage(5));
  }

  @Test
  void ignoresSamplesWhileQueriesWaitForAdmission() {
    var newCalibrator = new EstimateCalibrator();
    QueryEstimate estimate = newCalibrator.estimateQuery(0, PREDICTION, 0, true);
    newCalibrator.addDeferredQueries(196);
    for (int index = 0; index < 4; index++) {
      newCalibrator.recordCommit(1.2);
      newCalibrator.recordQuery(estimate, 2);
    }
    newCalibrator.addDeferredQueries(-196);
    assertThat(newCalibrator.estimateQuery(0, PREDICTION, 0, true)).isEqualTo(estimate);

    newCalibrator.recordQuery(estimate, 2);
    assertThat(newCalibrator.estimateQuery(0, PREDICTION, 0, true).seconds())
        .isGreaterThan(estimate.seconds());
  }

  @Test
  void predictsBurstFromEarlierBurst() {
    runBurst(200, 0.08, 2);
    assertThat(runBurst(200, 0.08, 2).get(100).seconds()).isCloseTo(2, withinPercentage(10));
  }

  @Test
  void forgetsErrorOfBurstThatHasEnded() {
    runBurst(200, 0.08, 2);
    nowSeconds += 30;
    assertThat(runBurst(200, 0.08, 0.3).get(100).seconds()).isCloseTo(0.3, withinPercentage(10));
  }

  @Test
  void keepsOverheadOfShortQueriesOutOfLongOnes() {
    var longPrediction = new Prediction(20, 22, 0, 20, Map.of());
    assertThat(calibrator.estimateQuery(nowSeconds, longPrediction, 0, true).seconds())
        .isCloseTo(20, withinPercentage(1));
  }

  @Test
  void ignoresTimeOfFirstCommit() {
    var newCalibrator = new EstimateCalibrator();
    newCalibrator.recordCommit(1.1);
    assertThat(newCalibrator.estimateQuery(0, PREDICTION, 0, true).seconds()).isLessThan(0.25);
  }

  @Test
  void onlyAStoredQueryIncludesASecondCommit() {
    var newCalibrator = new EstimateCalibrator();
    newCalibrator.recordCommit(0.18);
    newCalibrator.recordCommit(0.18);
    assertThat(newCalibrator.estimateQuery(0, PREDICTION, 0, true).seconds())
        .isCloseTo(0.38, withinPercentage(2));
    assertThat(newCalibrator.estimateQuery(0, PREDICTION, 0, false).seconds())
        .isCloseTo(0.2, withinPercentage(2));
  }

  @Test
  void forgetsQueriesThatNeverReport() {
    for (int index = 0; index < 50; index++) {
      startQuery();
    }
    nowSeconds += 10;
    assertThat(startQuery().concurrencyLevel()).isZero();
  }

  private List<QueryEstimate> runBurst(int queryCount, double commitSeconds, double actualSeconds) {
    List<QueryEstimate> estimates = new ArrayList<>();
    for (int index = 0; index < queryCount; index++) {
      estimates.add(startQuery());
    }
    estimates.forEach(_ -> calibrator.recordCommit(commitSeconds));
    nowSeconds += actualSeconds;
    estimates.forEach(estimate -> calibrator.recordQuery(estimate, actualSeconds));
    return estimates;
  }

  /** Each query has its own planning time, as real ones do. */
  private QueryEstimate startQuery() {
    nowSeconds += 0.005;
    QueryEstimate estimate =
        calibrator.estimateQuery(nowSeconds, PREDICTION, nowSeconds * 1e-6, true);
    calibrator.recordStart(nowSeconds, estimate);
    return estimate;
  }
}
