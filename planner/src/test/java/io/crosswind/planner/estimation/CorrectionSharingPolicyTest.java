package io.crosswind.planner.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.cost.Quantity;
import io.crosswind.planner.cost.WorkModel;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CorrectionSharingPolicyTest {

  private final WorkModel model = new WorkModel();
  private final CorrectionSharingPolicy policy = new CorrectionSharingPolicy();

  @Test
  void sharesTheFirstSamplesAndFewOfAStableQuantity() {
    assertThat(countSharedSamples(4, 1)).isEqualTo(4);
    assertThat(countSharedSamples(320, 1)).isBetween(10L, 20L);
  }

  @Test
  void sharesAChangeBeforeTheNextPeriodicEstimate() {
    var _ = countSharedSamples(100, 1);
    assertThat(countSharedSamples(4, 5)).isPositive();
  }

  private long countSharedSamples(int sampleCount, double factor) {
    return IntStream.range(0, sampleCount)
        .filter(_ ->
            policy.acceptCorrection(
                model
                    .recordSample(
                        new WorkModel.Sample(Quantity.Kind.ROW_WIDTH.of(1), 0, Math.log(factor), 1))
                    .getFirst()))
        .count();
  }
}
