package io.crosswind.testbed.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowthTest {
  @Test
  void detectsLinearGrowth() {
    assertThat(isSignificant(index -> 100 + index)).isTrue();
  }

  @Test
  void ignoresWarmUpAndPeriodicTruncation() {
    assertThat(isSignificant(index -> 10 * Math.min(index, 15))).isFalse();
    assertThat(isSignificant(index -> 10 * (index % 12))).isFalse();
  }

  @Test
  void ignoresGrowthBelowTheNoiseLevel() {
    assertThat(isSignificant(index -> index / 10.0)).isFalse();
  }

  private static boolean isSignificant(IntToDoubleFunction series) {
    return Growth.compute(IntStream.range(0, 60).mapToDouble(series).boxed().toList(), 5)
        .isSignificant();
  }
}
