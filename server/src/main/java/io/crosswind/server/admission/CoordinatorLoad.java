package io.crosswind.server.admission;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The load of this node as a coordinator, which no stage's work accounts for. A burst runs
 * unthrottled. From the first refusal until the refusals end, the node is throttled: a {@link
 * ConcurrencyLimit} holds queries in the {@link PlanningQueue}, and that queue stays short.
 */
final class CoordinatorLoad {
  /** Bounds memory and threads, whatever the predictions say. */
  static final int MAX_QUERY_COUNT = 4000;

  /** A burst of this many queries is never refused for the coordinator's sake. */
  static final int MIN_REFUSED_QUERY_COUNT = 256;

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int MAX_PREPARING_COUNT = MIN_REFUSED_QUERY_COUNT + 32 * CORE_COUNT;
  private static final double RATE_WINDOW_SECONDS = 3;

  /** What a node that has just started still completes. See journal/scale-bursts.md. */
  private static final double COLD_COMPLETIONS_PER_SECOND = 16.0 * Math.min(CORE_COUNT, 24);

  /** A throttled node prepares the queries of this fraction of {@code max_queue_ms}. */
  private static final double THROTTLED_QUEUE_FRACTION = 0.15;

  private static final int MIN_THROTTLED_PREPARING_COUNT = 16;
  private static final Duration THROTTLE_DURATION = Duration.ofSeconds(2);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(10);

  private final UserLedger ledger;
  private final PlanningQueue queue;
  private final AtomicInteger preparingCount = new AtomicInteger();
  private final LongSupplier nanoClock;
  private final BooleanSupplier isCpuSaturated;
  private double completionsPerSecond;
  private long updateNanos;
  private long throttleEndNanos;
  private volatile boolean isThrottled;

  CoordinatorLoad(UserLedger ledger, LongSupplier nanoClock, BooleanSupplier isCpuSaturated) {
    this.ledger = ledger;
    this.nanoClock = nanoClock;
    this.isCpuSaturated = isCpuSaturated;
    queue = new PlanningQueue(4 + 2 * CORE_COUNT, ledger::getQueryCount);
    updateNanos = nanoClock.getAsLong();
  }

  PlanningQueue getQueue() {
    return queue;
  }

  <T> T runPreparation(Supplier<T> preparation) {
    preparingCount.incrementAndGet();
    try {
      return preparation.get();
    } finally {
      preparingCount.decrementAndGet();
    }
  }

  void recordCompletion() {
    synchronized (this) {
      completionsPerSecond = getCompletionsPerSecond() + 1 / RATE_WINDOW_SECONDS;
    }
    queue.grantTurns();
  }

  synchronized void recordRefusal() {
    throttleEndNanos = System.nanoTime() + THROTTLE_DURATION.toNanos();
    if (!isThrottled) {
      isThrottled = true;
      Thread.ofVirtual().name("coordinator-throttle").start(this::adaptConcurrency);
    }
  }

  int countQueries() {
    return ledger.getQueryCount() + preparingCount.get();
  }

  int countQueries(String user) {
    return ledger.getQueryCount(user) + queue.getWaitingCount(user);
  }

  /**
   * Returns whether the node should take no further query of {@code user}. While the CPU is the
   * bottleneck, Little's law turns half of {@code maxQueueSeconds} into a number of queries.
   */
  boolean isOverloaded(String user, double maxQueueSeconds) {
    int totalCount = countQueries();
    if (totalCount < MIN_REFUSED_QUERY_COUNT) {
      return false;
    }
    double allowance = isLightUser(user) ? 1.25 : 1;
    // Before a burst, the completions measure the offered load and not the capacity.
    int burstCount = computeBurstCount(maxQueueSeconds);
    return totalCount * 1.25 >= MAX_QUERY_COUNT * allowance
        || preparingCount.get() >= Math.max(MAX_PREPARING_COUNT, burstCount) * allowance
        || (totalCount
                >= allowance * Math.max(burstCount, getCompletionsPerSecond() * maxQueueSeconds / 2)
            && isCpuSaturated.getAsBoolean());
  }

  /** Returns the number of unfinished queries that a node accepts whatever it has completed. */
  static int computeBurstCount(double maxQueueSeconds) {
    return (int)
        Math.max(MIN_REFUSED_QUERY_COUNT, COLD_COMPLETIONS_PER_SECOND * maxQueueSeconds / 2);
  }

  /**
   * Returns whether the node is throttled and too many queries would precede one of {@code user}.
   */
  boolean isQueueFull(String user, double maxQueueSeconds) {
    if (!isThrottled) {
      return false;
    }
    // A light user also overtakes most of the queries that are still being analyzed.
    int competingCount = isLightUser(user) ? queue.getWaitingCount() : preparingCount.get();
    return competingCount - queue.countOvertakenTurns(user)
        >= Math.max(
            MIN_THROTTLED_PREPARING_COUNT,
            getCompletionsPerSecond() * THROTTLED_QUEUE_FRACTION * maxQueueSeconds);
  }

  /** A user with few of the unfinished queries is admitted beyond the limits. */
  private boolean isLightUser(String user) {
    return countQueries(user) < Math.max(3, countQueries() / 20);
  }

  private void adaptConcurrency() {
    var limit = new ConcurrencyLimit(queue.getStartedCount());
    do {
      long startNanos = System.nanoTime();
      Uninterruptibles.sleepUninterruptibly(SAMPLE_INTERVAL);
      long elapsedNanos = System.nanoTime() - startNanos;
      queue.setMaxStartedCount(
          limit.updateLimit(
              elapsedNanos / 1e9,
              (elapsedNanos - SAMPLE_INTERVAL.toNanos()) / 1e9,
              queue.getStartedCount()));
    } while (!tryEndThrottle());
  }

  private synchronized boolean tryEndThrottle() {
    if (throttleEndNanos - System.nanoTime() > 0) {
      return false;
    }
    isThrottled = false;
    queue.setMaxStartedCount(Integer.MAX_VALUE);
    return true;
  }

  private synchronized double getCompletionsPerSecond() {
    long nowNanos = nanoClock.getAsLong();
    completionsPerSecond *= Math.exp((double) (updateNanos - nowNanos) / 1e9 / RATE_WINDOW_SECONDS);
    updateNanos = nowNanos;
    return completionsPerSecond;
  }
}
