package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShapeSharingPolicyTest {
  private static final Work PRIOR = new Work(100, 1_000, 0.01);

  private final WorkModel model = new WorkModel();
  private final ShapeSharingPolicy policy = new ShapeSharingPolicy();

  @Test
  void sharesTheFirstSamplesAndFewOfAStableShape() {
    assertThat(countSharedSamples(4, PRIOR)).isEqualTo(4);
    assertThat(countSharedSamples(320, PRIOR)).isBetween(10L, 20L);
  }

  @Test
  void sharesAChangeBeforeTheNextPeriodicEstimate() {
    var _ = countSharedSamples(100, PRIOR);
    assertThat(countSharedSamples(20, new Work(100, 1_000, 0.05))).isGreaterThan(1);
  }

  private long countSharedSamples(int sampleCount, Work actual) {
    return IntStream.range(0, sampleCount)
        .filter(_ -> policy.acceptEstimate(model.recordWork(1, PRIOR, actual, 1)))
        .count();
  }
}
