package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.LimitsConfig;
import io.crosswind.server.query.ClientQuery;
import io.crosswind.server.query.QueryContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanningGateTest {
  @Test
  void searchOfAnAcknowledgedQueryWaitsBeyondTheQueueLimit() {
    var query =
        new ClientQuery(
            "analyst",
            "SELECT",
            List.of(),
            List.of(),
            SessionSettings.createDefault("UTC"),
            PlannerOptions.DEFAULT,
            0,
            List.of(),
            System.nanoTime(),
            QueryContext.EMPTY);
    var limits = new LimitsConfig(1, 3_600_000, 3_600, 10_000, 64, 0);
    Supplier<Boolean> search =
        () -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(600));
          return true;
        };
    List<CompletableFuture<Boolean>> searches =
        Stream.generate(() ->
                CompletableFuture.supplyAsync(
                    () -> PlanningGate.runSearch(query, limits, new CancellationToken(), search),
                    Thread::startVirtualThread))
            .limit(3L * Runtime.getRuntime().availableProcessors())
            .toList();
    assertThat(searches).allMatch(CompletableFuture::join);
  }

  /** Planning is repeated while a source has no gateway, and each search may be very short. */
  @Test
  void startsNoSearchAfterTheStatementTimeout() {
    var request =
        new ClientQuery(
            "analyst",
            "SELECT",
            List.of(),
            List.of(),
            SessionSettings.createDefault("UTC"),
            PlannerOptions.DEFAULT,
            100,
            List.of(),
            System.nanoTime() - 1_000_000_000,
            QueryContext.EMPTY);
    for (int round = 0; round < 20; round++) {
      assertThatThrownBy(
              () -> PlanningGate.runSearch(request, 1_000, new CancellationToken(), () -> true))
          .hasMessageContaining("statement timeout");
    }
  }
}
