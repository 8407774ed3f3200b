package io.crosswind.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConcurrencyLimitTest {
  private static final double SAMPLE_SECONDS = 0.01;

  /** Each query beyond {@code saturatingCount} adds 1 ms to the run queue. */
  @ParameterizedTest
  @CsvSource({"250, 20", "4, 100", "3000, 500"})
  void settlesJustAboveTheCountThatSaturatesTheCores(int firstCount, int saturatingCount) {
    var limit = new ConcurrencyLimit(firstCount);
    int count = firstCount;

    for (int sample = 0; sample < 600; sample++) {
      double delaySeconds = 0.001 * Math.max(0, count - saturatingCount);
      count = limit.updateLimit(SAMPLE_SECONDS, delaySeconds, count);
    }

    assertThat(count).isBetween(saturatingCount, saturatingCount + 35);
  }

  @Test
  void startsAQueryWhileEndlessOnesSaturateTheCores() {
    var limit = new ConcurrencyLimit(50);
    for (int sample = 0; sample < 10; sample++) {
      assertThat(limit.updateLimit(SAMPLE_SECONDS, 0.5, 50)).isLessThan(50);
    }

    assertThat(limit.updateLimit(0.3, 0.5, 50)).isEqualTo(51);
  }
}
