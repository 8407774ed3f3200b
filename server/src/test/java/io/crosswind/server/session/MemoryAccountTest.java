package io.crosswind.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.batch.ByteBudget;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private final ByteBudget budget = new ByteBudget(1 << 20);

  @Test
  void refusesLargeRequestsButNotSmallOnesWhenBudgetIsUsed() {
    var first = new MemoryAccount(budget);
    var second = new MemoryAccount(budget);
    first.addBytes((1 << 20) + (64 << 10));
    second.addBytes(64 << 10);
    assertThatThrownBy(() -> second.addBytes(1)).hasMessageContaining("limited to 1048576 bytes");
    first.close();
    first.addBytes(1 << 20);
    second.addBytes(1);
    assertThat(budget.getUsedByteCount()).isEqualTo(1);
  }

  @Test
  void chargesSessionForStatementsUntilTheyAreRemoved() {
    var objects = new SessionObjects(new MemoryAccount(budget));
    var statement =
        new PreparedStatement(new Statement.Show("x".repeat(200_000)), List.of(), null, 0);
    String name = "n".repeat(200_000);
    objects.addStatement(name, statement);
    assertThat(budget.getUsedByteCount()).isPositive();
    assertThatThrownBy(() -> objects.addStatement(name.repeat(9), statement))
        .hasMessageContaining("no memory");
    objects.removeStatement(name);
    assertThat(budget.getUsedByteCount()).isZero();
  }
}
