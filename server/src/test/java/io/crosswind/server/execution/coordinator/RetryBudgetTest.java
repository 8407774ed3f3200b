package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final RetryBudget budget = new RetryBudget(nowNanos::get, () -> true);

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
    for (int second = 0; second <= 21; second++) {
      assertThat(budget.isExhausted()).isFalse();
      assertThat(budget.tryStartRetry()).isTrue();
      advanceClock(1_000);
    }
    assertThat(budget.isExhausted()).isTrue();
  }

  @Test
  void survivesTenSeparateIncidents() {
    for (int incident = 0; incident < 10; incident++) {
      assertThat(budget.isExhausted()).isFalse();
      assertThat(budget.tryStartRetry()).isTrue();
      assertThat(budget.isExhausted()).isFalse();
      advanceClock(13_000);
    }
    assertThat(budget.isExhausted()).isTrue();
  }

  @Test
  void outlastsARollingMigrationButNotOneSourceThatKeepsChanging() {
    for (int second = 0; second < 60 + 21; second++) {
      budget.recordSchemaChange("branch_" + Math.min(second, 59));
      assertThat(budget.isExhausted()).isFalse();
      assertThat(budget.tryStartRetry()).isTrue();
      advanceClock(1_000);
    }
    budget.recordSchemaChange("branch_59");
    assertThat(budget.isExhausted()).isTrue();
  }

  @Test
  void waitsForAsLongAsTheQueryHasWorked() {
    advanceClock(14_000);
    assertThat(budget.hasWorkAtStake()).isFalse();
    advanceClock(31_000);
    for (int second = 0; second <= 45; second++) {
      assertThat(budget.hasWorkAtStake()).isTrue();
      assertThat(budget.isExhausted()).isFalse();
      assertThat(budget.tryStartRetry()).isTrue();
      advanceClock(1_000);
    }
    assertThat(budget.isExhausted()).isFalse();
    assertThat(budget.tryStartRetry()).isTrue();
    assertThat(budget.isExhausted()).isTrue();
  }

  private void advanceClock(long millis) {
    nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
