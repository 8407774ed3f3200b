package io.crosswind.server.concurrent;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Executors for work that must neither block the exchange's event loop nor wait for a carrier
 * thread. On a saturated node a lock can be blocked for seconds by a virtual thread in its queue.
 */
public final class SerialExecutors {
  private static final long IDLE_TIMEOUT_SECONDS = 10;

  private SerialExecutors() {}

  /**
   * Returns an executor that runs tasks in order on one platform thread, which ends when idle. It
   * discards a task while {@code maxQueuedTaskCount} others are waiting.
   */
  public static Executor createExecutor(String threadName, int maxQueuedTaskCount) {
    var executor =
        new ThreadPoolExecutor(
            1,
            1,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(maxQueuedTaskCount),
            Thread.ofPlatform().daemon().name(threadName).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }
}
