package io.crosswind.server.admission;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The load of this node as a coordinator, which no stage's work accounts for. */
final class CoordinatorLoad {
  /** Bounds memory and threads, whatever the predictions say. */
  static final int MAX_QUERY_COUNT = 4000;

  /** A burst of this many queries is never refused for the coordinator's sake. */
  static final int MIN_REFUSED_QUERY_COUNT = 256;

  private static final int PREPARING_QUERIES_PER_CORE = 32;
  private static final double RATE_WINDOW_SECONDS = 3;

  private final int maxPreparingCount =
      MIN_REFUSED_QUERY_COUNT
          + PREPARING_QUERIES_PER_CORE * Runtime.getRuntime().availableProcessors();
  private final AtomicInteger preparingCount = new AtomicInteger();
  private final LongSupplier nanoClock;
  private final BooleanSupplier isCpuSaturated;
  private double completionsPerSecond;
  private long updateNanos;

  CoordinatorLoad(LongSupplier nanoClock, BooleanSupplier isCpuSaturated) {
    this.nanoClock = nanoClock;
    this.isCpuSaturated = isCpuSaturated;
    updateNanos = nanoClock.getAsLong();
  }

  <T> T runPreparation(Supplier<T> preparation) {
    preparingCount.incrementAndGet();
    try {
      return preparation.get();
    } finally {
      preparingCount.decrementAndGet();
    }
  }

  synchronized void recordCompletion() {
    completionsPerSecond = getCompletionsPerSecond() + 1 / RATE_WINDOW_SECONDS;
  }

  /**
   * Returns whether the node should take no further query of a user. While the CPU is the
   * bottleneck, Little's law turns half of {@code maxQueueSeconds} into a number of queries. A user
   * with few unfinished queries is admitted beyond that number.
   */
  boolean isOverloaded(int queryCount, int userQueryCount, double maxQueueSeconds) {
    int totalCount = queryCount + preparingCount.get();
    if (totalCount < MIN_REFUSED_QUERY_COUNT) {
      return false;
    }
    double allowance = userQueryCount < totalCount / 20 ? 1.25 : 1;
    return totalCount * 1.25 >= MAX_QUERY_COUNT * allowance
        || preparingCount.get() >= maxPreparingCount * allowance
        || (totalCount
                >= allowance
                    * Math.max(
                        MIN_REFUSED_QUERY_COUNT, getCompletionsPerSecond() * maxQueueSeconds / 2)
            && isCpuSaturated.getAsBoolean());
  }

  private synchronized double getCompletionsPerSecond() {
    long nowNanos = nanoClock.getAsLong();
    completionsPerSecond *= Math.exp((double) (updateNanos - nowNanos) / 1e9 / RATE_WINDOW_SECONDS);
    updateNanos = nowNanos;
    return completionsPerSecond;
  }
}
