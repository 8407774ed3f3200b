package io.crosswind.server.source.postgresql;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static io.crosswind.server.source.postgresql.LoginLimiter.MAX_CONCURRENT_LOGIN_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoginLimiterTest {
  @Test
  void queuesLoginsBeyondTheLimitOfTheirAddress() throws InterruptedException {
    var startedCount = new AtomicInteger();
    var outcome = new CompletableFuture<Boolean>();
    Runnable login =
        () ->
            LoginLimiter.runLogin(
                "a:1", () -> startedCount.incrementAndGet() > 0 && outcome.join());
    List<Thread> threads =
        Stream.generate(() -> Thread.startVirtualThread(login))
            .limit(MAX_CONCURRENT_LOGIN_COUNT + 5)
            .toList();
    waitUntil(() ->
        threads.stream().filter(thread -> thread.getState() == Thread.State.TIMED_WAITING).count()
            == 5);
    waitUntil(() -> startedCount.get() == MAX_CONCURRENT_LOGIN_COUNT);
    assertThat(LoginLimiter.runLogin("b:1", () -> true)).isTrue();

    outcome.complete(true);
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(startedCount).hasValue(threads.size());
  }
}
