package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.execution.coordinator.SpillRetry.InputBytes;
import io.crosswind.server.execution.coordinator.SpillRetry.Times;
import org.junit.jupiter.api.Test;

class SpillRetryTest {
  private static final double SPACE_BYTE_COUNT = 5_000L << 20;

  @Test
  void countsPassesByTheFractionOfTheInputThatHasFitted() {
    assertThat(SpillRetry.countPasses(new InputBytes(40e9, 100e9, 100e9), SPACE_BYTE_COUNT))
        .isEqualTo(4);
  }

  @Test
  void refusesWithTheSizeThatTheQueryNeeds() {
    assertThatThrownBy(
            () -> SpillRetry.countPasses(new InputBytes(40e9, 2e12, 2e12), SPACE_BYTE_COUNT))
        .hasMessageContaining("with 2.0% of its input: it needs about 250000 MB on each node");
  }

  @Test
  void doesNotRefuseOnAnEstimateThatNoProgressConfirms() {
    assertThat(SpillRetry.countPasses(new InputBytes(40e9, 2e12, 40e9), SPACE_BYTE_COUNT))
        .isEqualTo(SpillRetry.MAX_PASS_COUNT);
  }

  @Test
  void refusesPassesOnlyIfPredictionAndMeasuredRateBothExceedTheTimeout() {
    var input = new InputBytes(40e9, 800e9, 800e9);
    assertThatThrownBy(() ->
            SpillRetry.checkDuration(input, SPACE_BYTE_COUNT, 30, 22_000, new Times(35, 3_565)))
        .hasMessageContaining("30 passes of about 21000 s");
    assertThatCode(
            () -> {
              SpillRetry.checkDuration(input, SPACE_BYTE_COUNT, 30, 3_000, new Times(35, 3_565));
              SpillRetry.checkDuration(input, SPACE_BYTE_COUNT, 30, 22_000, new Times(5, 3_595));
            })
        .doesNotThrowAnyException();
  }
}
