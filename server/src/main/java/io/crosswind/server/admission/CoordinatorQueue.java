package io.crosswind.server.admission;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * This node's unfinished queries, as the queue of its cores. No stage's work accounts for analysis,
 * planning and coordination, so the wait is their number over the rate at which a node handles
 * them.
 */
final class CoordinatorQueue {
  /** Bounds memory and threads, whatever the predictions say. */
  private static final int MAX_QUERY_COUNT = 4_000;

  /** A client that leaks cursors must leave the rest to other users. */
  private static final int MAX_USER_QUERY_COUNT = MAX_QUERY_COUNT / 4 * 3;

  /** With more, the default queue of 10 s would exceed {@link #MAX_USER_QUERY_COUNT}. */
  private static final int CORE_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 18);

  /** The rate that is assumed until one is measured. See journal/scale-bursts.md. */
  static final double QUERIES_PER_SECOND = 16.0 * CORE_COUNT;

  /** Planning may run ahead of the executions, so a higher rate of it proves nothing more. */
  private static final double MAX_QUERIES_PER_SECOND = 2 * QUERIES_PER_SECOND;

  /** The limit never falls below this many queries, whose stages may keep the cores busy. */
  private static final int MIN_QUERY_COUNT = 16;

  /** A lower target makes refusals faster, but leaves cores idle. */
  private static final Duration TARGET_SCHEDULING_DELAY = Duration.ofMillis(10);

  /** Below this fraction of the target, averaged over about half a second, the cores are idle. */
  private static final double MIN_BUSY_DELAY_RATIO = 0.25;

  private static final double DELAY_GAIN = 0.02;

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(10);

  /** One pause of the process must not look like a lasting run queue. */
  private static final double MAX_SAMPLE_SECONDS = 0.1;

  private final QueryCounts queryCounts;
  private final BooleanSupplier isCpuSaturated;
  private final DelayController controller;
  private final Multiset<String> preparingUsers = ConcurrentHashMultiset.create();
  private final AtomicInteger preparingCount = new AtomicInteger();
  private final AtomicBoolean isSampling = new AtomicBoolean();
  private final LongSupplier nanoClock;

  private final PreparationRate analysisRate =
      new PreparationRate(MIN_QUERY_COUNT, 1 / MAX_QUERIES_PER_SECOND);
  private final PreparationRate planningRate =
      new PreparationRate(MIN_QUERY_COUNT, 1 / QUERIES_PER_SECOND);

  /** The recent scheduling delay over its target; 0 unless an overload is being sampled. */
  private volatile double meanDelayRatio;

  CoordinatorQueue(
      QueryCounts queryCounts, LongSupplier nanoClock, BooleanSupplier isCpuSaturated) {
    this.queryCounts = queryCounts;
    this.nanoClock = nanoClock;
    this.isCpuSaturated = isCpuSaturated;
    controller = new DelayController(nanoClock);
  }

  <T> T runAnalysis(String user, Supplier<T> analysis) {
    return runPreparation(user, analysisRate, analysis);
  }

  <T> T runPlanning(String user, Supplier<T> planning) {
    return runPreparation(user, planningRate, planning);
  }

  /** Counts a query that waits for others before its planning. */
  <T> T runWait(String user, Supplier<T> wait) {
    addPreparation(user);
    try {
      return wait.get();
    } finally {
      removePreparation(user);
    }
  }

  int countQueries() {
    return queryCounts.getQueryCount() + preparingCount.get();
  }

  int countQueries(String user) {
    return queryCounts.getQueryCount(user) + preparingUsers.count(user);
  }

  /**
   * Users take turns, so a query waits for no more of each user's queries than its own user has.
   * Unless the cores are busy, queries that have been planned are waiting for something else. Those
   * whose stages have all ended wait only for their clients.
   */
  boolean tryAdmit(String user, double maxQueueSeconds) {
    if (countQueries() >= MAX_QUERY_COUNT || countQueries(user) >= MAX_USER_QUERY_COUNT) {
      return false;
    }
    int userCount = Math.max(queryCounts.getUserCount(), preparingUsers.elementSet().size()) + 1;
    boolean isBusy = meanDelayRatio > MIN_BUSY_DELAY_RATIO || isCpuSaturated.getAsBoolean();
    int queuedCount = preparingCount.get() + (isBusy ? queryCounts.getRunningQueryCount() : 0);
    int precedingCount = Math.min(queuedCount, (countQueries(user) + 1) * userCount);
    if (precedingCount < MIN_QUERY_COUNT
        || controller.tryAdmit(precedingCount * getQuerySeconds(), maxQueueSeconds)) {
      return true;
    }
    if (!isSampling.getAndSet(true)) {
      Thread.ofVirtual().name("scheduling-delay").start(this::sampleDuringOverload);
    }
    return false;
  }

  private <T> T runPreparation(String user, PreparationRate rate, Supplier<T> preparation) {
    addPreparation(user);
    rate.recordArrival(nanoClock.getAsLong());
    try {
      return preparation.get();
    } finally {
      rate.recordDeparture(nanoClock.getAsLong());
      removePreparation(user);
    }
  }

  private void addPreparation(String user) {
    preparingUsers.add(user);
    preparingCount.incrementAndGet();
  }

  private void removePreparation(String user) {
    preparingUsers.remove(user);
    if (preparingCount.decrementAndGet() == 0 && !controller.isOverloaded()) {
      analysisRate.reset();
      planningRate.reset();
    }
  }

  /** The slower step decides the rate of both. */
  private double getQuerySeconds() {
    return Math.max(
        1 / MAX_QUERIES_PER_SECOND,
        Math.max(analysisRate.getIntervalSeconds(), planningRate.getIntervalSeconds()));
  }

  private void sampleDuringOverload() {
    double mean = 1;
    while (controller.isOverloaded()) {
      long startNanos = System.nanoTime();
      Uninterruptibles.sleepUninterruptibly(SAMPLE_INTERVAL);
      long elapsedNanos = System.nanoTime() - startNanos;
      double delayRatio =
          (double) Math.max(1, elapsedNanos - SAMPLE_INTERVAL.toNanos())
              / (double) TARGET_SCHEDULING_DELAY.toNanos();
      mean += DELAY_GAIN * (Math.min(1, delayRatio) - mean);
      meanDelayRatio = mean;
      controller.recordDelay(
          Math.min(MAX_SAMPLE_SECONDS, elapsedNanos / 1e9),
          delayRatio,
          Math.max(MIN_QUERY_COUNT, preparingCount.get() + queryCounts.getRunningQueryCount())
              * getQuerySeconds());
    }
    meanDelayRatio = 0;
    isSampling.set(false);
  }
}
