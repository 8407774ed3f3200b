package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StageRangeTest {
  private final AtomicLong nowNanos = new AtomicLong(-5);

  @Test
  void reportsEachRowRangeOnce() {
    var range = new StageRange(1_000, 1, nowNanos::get);
    assertThat(range.checkRowCount(4_000)).isFalse();
    assertThat(range.checkRowCount(4_001)).isTrue();
    assertThat(range.checkRowCount(13_003)).isFalse();
    assertThat(range.checkRowCount(13_004)).isTrue();
  }

  @Test
  void becomesOverdueAtDeadline() {
    var range = new StageRange(1, 2, nowNanos::get);
    nowNanos.addAndGet(1_999_999_999);
    assertThat(range.isOverdue()).isFalse();
    assertThat(range.getNanosUntilOverdue()).isEqualTo(1);
    nowNanos.incrementAndGet();
    assertThat(range.isOverdue()).isTrue();
    assertThat(range.getNanosUntilOverdue()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void stageWithoutPredictionIsNeverOverdue() {
    var range = new StageRange(1, Double.POSITIVE_INFINITY, nowNanos::get);
    nowNanos.addAndGet(Duration.ofDays(365).toNanos());
    assertThat(range.isOverdue()).isFalse();
  }
}
