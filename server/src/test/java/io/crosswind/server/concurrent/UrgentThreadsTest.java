package io.crosswind.server.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UrgentThreadsTest {
  @Test
  void callerStartsOneThreadForABurstOfTasks() {
    Thread caller = Thread.currentThread();
    var startCount = new AtomicInteger();
    // The constructor of a thread copies this value, on the thread that creates it.
    var inherited =
        new InheritableThreadLocal<Boolean>() {
          @Override
          protected Boolean childValue(Boolean value) {
            startCount.addAndGet(Thread.currentThread().equals(caller) ? 1 : 0);
            return value;
          }
        };
    inherited.set(true);
    Executor executor = UrgentThreads.createExecutor("test-", 64);
    var release = new CompletableFuture<Boolean>();

    List<CompletableFuture<Boolean>> tasks =
        Stream.generate(() ->
                CompletableFuture.supplyAsync(
                    () -> release.join() && !Thread.currentThread().isVirtual(), executor))
            .limit(32)
            .toList();
    inherited.remove();
    release.complete(true);

    assertThat(startCount).hasValue(1);
    assertThat(tasks)
        .allSatisfy(
            task -> assertThat(task).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(true));
  }
}
