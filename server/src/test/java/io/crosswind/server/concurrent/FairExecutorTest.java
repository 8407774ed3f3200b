package io.crosswind.server.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.postgres.TestPostgres;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
  private final FairSemaphore permits = new FairSemaphore(2, 1);
  private final FairExecutor executor = new FairExecutor("planning", permits);

  @Test
  void runsTaskWhileAnotherUserFillsPoolAndInterruptsOnCancellation() throws Exception {
    var cancellation = new CancellationToken();
    var started = new CountDownLatch(2);
    var interrupted = new CountDownLatch(2);
    List<CompletableFuture<Boolean>> tasks = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      tasks.add(
          CompletableFuture.supplyAsync(
              () ->
                  executor.runTask(
                      "heavy",
                      60_000,
                      0,
                      cancellation,
                      () -> {
                        started.countDown();
                        while (!Thread.currentThread().isInterrupted()) {
                          Thread.onSpinWait();
                        }
                        interrupted.countDown();
                        return true;
                      }),
              Thread::startVirtualThread));
    }
    started.await();
    TestPostgres.waitUntil(() -> permits.getWaitingCount() == 3);
    assertThat(
            executor.runTask(
                "light",
                60_000,
                0,
                new CancellationToken(),
                () -> Thread.currentThread().isVirtual()))
        .isFalse();
    assertThatThrownBy(() -> executor.runTask("heavy", 0, 0, new CancellationToken(), () -> true))
        .hasMessageContaining("waited 1000 ms for planning");

    assertThatThrownBy(
            () -> executor.runTask("heavy", 60_000, 10, new CancellationToken(), () -> true))
        .hasMessageContaining("statement timeout");

    cancellation.cancel(QueryError.ofCancellation("cancelled by the test"));
    interrupted.await();
    tasks.forEach(task -> task.handle((_, _) -> true).join());
    TestPostgres.waitUntil(permits::hasSharedPermit);
    assertThat(permits.getWaitingCount()).isZero();
  }

  @Test
  void grantsPermitsRoundRobinAmongUsers() throws Exception {
    var single = new FairSemaphore(1, 0);
    FairSemaphore.Permit first = single.acquirePermit("a", new CancellationToken());
    List<String> order = new CopyOnWriteArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (String user : List.of("a", "a", "a", "b", "c")) {
      threads.add(
          Thread.startVirtualThread(() -> {
            try (var _ = single.acquirePermit(user, new CancellationToken())) {
              order.add(user);
            }
          }));
      TestPostgres.waitUntil(() -> single.getWaitingCount() == threads.size());
    }
    first.close();
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(order).containsExactly("a", "b", "c", "a", "a");
  }

  @Test
  void stopsOnlyAllocatingTaskWhileHeapIsFull() {
    var guarded = new FairExecutor("planning", permits, new HeapGuard(0, 1 << 20));
    Function<Integer, Integer> allocateAndWait =
        byteCount ->
            guarded.runTask(
                "ana",
                0,
                0,
                new CancellationToken(),
                () -> {
                  byte[] bytes = new byte[byteCount];
                  LockSupport.parkNanos(
                      Duration.ofMillis(byteCount > 1000 ? 60_000 : 200).toNanos());
                  return bytes.length;
                });
    assertThat(allocateAndWait.apply(1000)).isEqualTo(1000);
    assertThatThrownBy(() -> allocateAndWait.apply(2 << 20)).hasMessageContaining("out of memory");
  }
}
