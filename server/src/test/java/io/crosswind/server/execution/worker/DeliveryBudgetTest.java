package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeliveryBudgetTest {
  private final CancellationToken cancellation = new CancellationToken();

  @Test
  void refusesAUserWhosePausedClientsHoldItsShareAndServesOthers() {
    var budget = new DeliveryBudget(1_000, Duration.ofMillis(50));
    budget.openAccount("ann").reserveBytes(5_000, cancellation);

    assertThatThrownBy(() -> budget.openAccount("ann").reserveBytes(100, cancellation))
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getError().sqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
    budget.openAccount("bob").reserveBytes(250, cancellation);
  }

  @Test
  void grantsTheBytesOfAClosedAccountToAWaitingReader() {
    var budget = new DeliveryBudget(1_000, Duration.ofMinutes(1));
    DeliveryBudget.Account first = budget.openAccount("ann");
    first.reserveBytes(700, cancellation);
    var second =
        CompletableFuture.runAsync(
            () -> budget.openAccount("bob").reserveBytes(700, cancellation),
            Thread::startVirtualThread);
    assertThat(second).failsWithin(Duration.ofMillis(100));

    first.close();

    assertThat(second).succeedsWithin(Duration.ofSeconds(30));
  }
}
