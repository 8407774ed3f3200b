package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final RetryBudget budget = new RetryBudget(nowNanos::get);

  @Test
  void retriesAtOnceAndThenBacksOff() {
    assertThat(budget.tryStartRetry()).isTrue();
    assertThat(budget.tryStartRetry()).isFalse();
    advanceClock(50);
    assertThat(budget.tryStartRetry()).isTrue();
    advanceClock(50);
    assertThat(budget.tryStartRetry()).isFalse();
  }

  @Test
  void isExhaustedByOneLongIncident() {
    for (int second = 0; second <= 13; second++) {
      assertThat(budget.isExhausted()).isFalse();
      assertThat(budget.tryStartRetry()).isTrue();
      advanceClock(1_000);
    }
    assertThat(budget.isExhausted()).isTrue();
  }

  @Test
  void survivesIncidentsThatAreFarApart() {
    for (int incident = 0; incident < 20; incident++) {
      assertThat(budget.tryStartRetry()).isTrue();
      assertThat(budget.isExhausted()).isFalse();
      advanceClock(60_000);
    }
  }

  private void advanceClock(long millis) {
    nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
