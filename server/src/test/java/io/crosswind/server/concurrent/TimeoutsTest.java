package io.crosswind.server.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TimeoutsTest {
  @Test
  void runsEachOpenTaskAfterItsDelayAndNoClosedTask() throws Exception {
    var random = new SplittableRandom(1);
    var closedRunCount = new AtomicInteger();
    List<CompletableFuture<Long>> excessNanos = new ArrayList<>();
    try (var _ = Timeouts.scheduleTask(Duration.ofMillis(Long.MAX_VALUE), () -> {})) {
      for (int index = 0; index < 500; index++) {
        Timeouts.scheduleTask(Duration.ofMillis(900), closedRunCount::incrementAndGet).close();
        Duration delay = Duration.ofNanos(random.nextLong(100_000_000));
        long deadlineNanos = System.nanoTime() + delay.toNanos();
        var excess = new CompletableFuture<Long>();
        excessNanos.add(excess);
        var _ =
            Timeouts.scheduleTask(delay, () -> excess.complete(System.nanoTime() - deadlineNanos));
      }
      for (CompletableFuture<Long> excess : excessNanos) {
        assertThat(excess.get(30, TimeUnit.SECONDS)).isNotNegative();
      }
    }

    Timeouts.completeOnTimeout(new CompletableFuture<>(), true, Duration.ofMillis(900))
        .get(30, TimeUnit.SECONDS);
    assertThat(closedRunCount).hasValue(0);
  }

  @Test
  void continuesAfterATaskThrows() {
    var _ =
        Timeouts.scheduleTask(
            Duration.ZERO,
            () -> {
              throw new IllegalStateException("expected by the test");
            });

    assertThatThrownBy(() ->
            Timeouts.failOnTimeout(new CompletableFuture<>(), Duration.ofMillis(5))
                .get(30, TimeUnit.SECONDS))
        .hasCauseInstanceOf(TimeoutException.class);
  }
}
