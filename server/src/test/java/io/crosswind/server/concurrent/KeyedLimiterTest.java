package io.crosswind.server.concurrent;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class KeyedLimiterTest {
  private static final int MAX_CONCURRENT_COUNT = 4;
  private static final int ACTION_COUNT = MAX_CONCURRENT_COUNT + 2;

  private final AtomicInteger startCount = new AtomicInteger();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  @AfterEach
  void endActions() {
    end.complete(true);
  }

  @Test
  void queuesActionsOfOneKeyOnly() {
    var limiter = new KeyedLimiter(MAX_CONCURRENT_COUNT, Duration.ofHours(1));
    List<Thread> threads = startBlockedActions(limiter);
    waitUntil(() -> startCount.get() >= MAX_CONCURRENT_COUNT);
    waitUntil(() -> threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING));

    limiter.runAction("other:5432", () -> {});

    assertThat(startCount).hasValue(MAX_CONCURRENT_COUNT);
    end.complete(true);
    waitUntil(() -> startCount.get() == ACTION_COUNT);
  }

  @Test
  void stalledActionReleasesItsPermit() {
    var _ = startBlockedActions(new KeyedLimiter(MAX_CONCURRENT_COUNT, Duration.ofMillis(20)));

    waitUntil(() -> startCount.get() == ACTION_COUNT);
  }

  private List<Thread> startBlockedActions(KeyedLimiter limiter) {
    Runnable action =
        () -> {
          startCount.incrementAndGet();
          end.join();
        };
    return Stream.generate(
            () -> Thread.startVirtualThread(() -> limiter.runAction("db:5432", action)))
        .limit(ACTION_COUNT)
        .toList();
  }
}
