package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgeBudgetTest {
  @Test
  void onlyAStalledQueryMayOverdrawAndOnlyToALimit() {
    var budget = new HedgeBudget();
    budget.refundWork(-3);
    assertThat(budget.tryChargeWork(2, 5)).isFalse();
    assertThat(budget.tryChargeWork(2, 15)).isTrue();
    budget.refundWork(-8);
    assertThat(budget.tryChargeWork(2, 60)).isFalse();
  }
}
