package io.crosswind.server.concurrent;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Platform threads for short tasks that many queries wait for. Virtual threads are not preempted,
 * so on a saturated node each start or wake-up of one waits behind all runnable ones.
 */
public final class UrgentThreads {
  private static final long IDLE_SECONDS = 10;

  private UrgentThreads() {}

  /**
   * Returns an executor whose tasks never wait for each other: beyond {@code maxThreadCount},
   * threads are virtual. Starting a thread blocks until it has a core, which an event loop or a
   * timer cannot afford for each task of a burst, so one thread starts the others.
   */
  public static Executor createExecutor(String namePrefix, int maxThreadCount) {
    var pool =
        new ThreadPoolExecutor(
            0,
            maxThreadCount,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name(namePrefix, 0).factory(),
            (task, _) -> Thread.startVirtualThread(task));
    var starter =
        new ThreadPoolExecutor(
            1,
            1,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(namePrefix + "starter").factory());
    starter.allowCoreThreadTimeOut(true);
    return task -> {
      if (!pool.getQueue().offer(task)) {
        starter.execute(() -> pool.execute(task));
      }
    };
  }
}
