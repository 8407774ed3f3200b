package io.crosswind.planner.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.plan.WorkEstimate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.junit.jupiter.api.Test;

class WorkModelTest {
  private static final long SHAPE = 1;

  private final WorkModel model = new WorkModel();

  @Property(seed = "1", tries = 50)
  void learnsConstantBias(@ForAll @DoubleRange(min = 0.01, max = 100) double factor) {

    assertThat(createTrainedModel(factor).correctWork(SHAPE, createWork(2e4)).byteCount())
        .isCloseTo(createWork(2e4 * factor).byteCount(), withinPercentage(5));
  }

  @Test
  void learnsThatStatisticsExaggerateSkew() {
    for (int index = 0; index < 40; index++) {
      double priorRowCount = index % 2 == 0 ? 100 : 10_000;
      model.recordWork(
          SHAPE, createWork(priorRowCount), createWork(10 * Math.sqrt(priorRowCount)), 1);
    }
    assertThat(model.correctWork(SHAPE, createWork(100)).rowCount())
        .isCloseTo(100, withinPercentage(10));
    assertThat(model.correctWork(SHAPE, createWork(10_000)).rowCount())
        .isCloseTo(1000, withinPercentage(10));
  }

  @Test
  void limitsTheEffectOfOneOutlier() {
    WorkModel trained = createTrainedModel(1);
    trained.recordWork(SHAPE, createWork(1e4), createWork(1e8), 1);
    assertThat(trained.correctWork(SHAPE, createWork(1e4)).rowCount())
        .isCloseTo(1e4, withinPercentage(5));
  }

  @Test
  void followsLastingChangeWithinFifteenSamples() {
    WorkModel trained = createTrainedModel(1);
    for (int index = 0; index < 15; index++) {
      trained.recordWork(SHAPE, createWork(1e4), createWork(2e4), 1);
    }
    assertThat(trained.correctWork(SHAPE, createWork(1e4)).idleSeconds())
        .isCloseTo(0.2, withinPercentage(10));
  }

  @Test
  void ignoresSamplesAndCopiesThatAreNotFinite() {
    for (double value : new double[] {Double.NaN, Double.POSITIVE_INFINITY, -1}) {
      model.recordWork(SHAPE, new WorkEstimate.Work(1e4, 2e5, value), createWork(1e4), 1);
      model.recordWork(SHAPE, createWork(1e4), new WorkEstimate.Work(1e4, 2e5, value), 1);
      model.recordWork(SHAPE, createWork(1e4), createWork(1e4), value);
    }
    model.recordWork(SHAPE, createWork(1e4), createWork(1e4), 0);
    var invalid = new LogRegression(1, 0, 0, Float.NaN, 0, 0, 0);
    model.mergeEstimate(new WorkModel.ShapeEstimate(SHAPE, 1000, invalid, invalid, invalid));
    assertThat(model.correctWork(SHAPE, createWork(1e4)).idleSeconds())
        .isCloseTo(0.1, withinPercentage(1));
  }

  @Test
  void keepsTheCopyWithMoreSamples() {
    WorkModel trained = createTrainedModel(4);
    WorkModel.ShapeEstimate older = model.recordWork(SHAPE, createWork(1e4), createWork(1e4), 1);
    trained.listEstimates().forEach(model::mergeEstimate);
    model.mergeEstimate(older);
    assertThat(model.listEstimates()).isEqualTo(trained.listEstimates());
  }

  @Test
  void boundsTheNumberOfShapes() {
    for (long shape = 0; shape < WorkModel.MAX_SHAPE_COUNT + 1000; shape++) {
      model.recordWork(shape, createWork(1), createWork(2), 1);
    }
    assertThat(model.listEstimates().size()).isEqualTo(WorkModel.MAX_SHAPE_COUNT);
  }

  private static WorkModel createTrainedModel(double factor) {
    var trained = new WorkModel();
    for (int index = 0; index < 30; index++) {
      trained.recordWork(SHAPE, createWork(1e4), createWork(1e4 * factor), 1);
    }
    return trained;
  }

  private static WorkEstimate.Work createWork(double rowCount) {
    return new WorkEstimate.Work(rowCount, 20 * rowCount, 1e-5 * rowCount);
  }
}
