package io.crosswind.server.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StageDebtTest {
  @Test
  void defersABusyStageForABoundedTimeThatWaitingRepays() {
    var debt = new StageDebt(0);
    debt.addCpuTime(60_000_000_000L, 0);

    assertThat(debt.getDeferralNanos(0)).isEqualTo(StageDebt.MAX_DEFERRAL_NANOS);
    assertThat(debt.getDeferralNanos(StageDebt.MAX_DEFERRAL_NANOS)).isZero();
  }

  @Test
  void givesNoCreditForALongWait() {
    var debt = new StageDebt(0);
    long nowNanos = 60_000_000_000L;
    debt.addCpuTime(1_000_000, nowNanos);

    assertThat(debt.getDeferralNanos(nowNanos))
        .isBetween(1_000_000L, StageDebt.MAX_DEFERRAL_NANOS / 2);
  }
}
