package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MergeEstimatorTest {
  private static final String SHAPE = "shape";
  private final MergeEstimator merges = new MergeEstimator();

  @BeforeEach
  void addStages() {
    IntStream.range(0, 100).forEach(_ -> merges.addStage(SHAPE));
  }

  @Test
  void discountsOnlyAShapeWhoseMergedStatementsHaveSavedTime() {
    assertThat(merges.estimateWorkFraction(SHAPE, 4)).isEqualTo(1);
    merges.recordMember(SHAPE, 11, 11);
    assertThat(merges.estimateWorkFraction(SHAPE, 4)).isEqualTo(1);

    IntStream.range(0, 100).forEach(_ -> merges.recordMember(SHAPE, 11, 2));
    assertThat(merges.estimateWorkFraction(SHAPE, 4)).isBetween(0.15, 0.2);
    assertThat(merges.estimateWorkFraction(SHAPE, 100)).isEqualTo(1);
  }

  @Test
  void endsTheDiscountIfQueuedStatementsRunAlone() {
    merges.recordMember(SHAPE, 11, 2);
    IntStream.range(0, 50).forEach(_ -> merges.recordQueuedStatement(SHAPE));

    assertThat(merges.estimateWorkFraction(SHAPE, 4)).isEqualTo(1);
  }
}
