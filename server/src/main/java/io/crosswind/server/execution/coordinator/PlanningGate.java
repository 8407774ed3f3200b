package io.crosswind.server.execution.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.estimation.TokenBucket;
import io.crosswind.server.config.LimitsConfig;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the plan searches that run at once in this process. Virtual threads are not preempted, so
 * a burst of searches would otherwise hold every carrier thread, and saves and rows would wait
 * behind them for seconds. See journal/scale-bursts.md.
 */
final class PlanningGate {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final Semaphore SEARCHES = new Semaphore(Math.max(1, CORE_COUNT * 3 / 4), true);
  private static final Semaphore REVIEWS = new Semaphore(Math.max(1, CORE_COUNT / 4));
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);

  /** The share of the cores that reviews may use. In a burst, every query is late. */
  private static final double REVIEW_CPU_FRACTION = 0.02;

  /**
   * A longer review has waited for a core or loaded classes, and must not block others for long.
   */
  private static final double MAX_CHARGE_SECONDS = 0.05;

  private static final TokenBucket REVIEW_SECONDS = new TokenBucket(0.2);

  private PlanningGate() {}

  /** Runs a search that a query cannot do without. Refuses it after {@code max_queue_ms}. */
  static <T> T runSearch(LimitsConfig limits, Supplier<T> search) {
    long timeoutMillis = Math.max(MIN_TIMEOUT.toMillis(), limits.maxQueueMs());
    if (!Uninterruptibles.tryAcquireUninterruptibly(SEARCHES, Duration.ofMillis(timeoutMillis))) {
      throw new QueryException(
          QueryError.ofRefusal(
              SqlState.INSUFFICIENT_RESOURCES,
              "the node is overloaded with queries to plan",
              timeoutMillis));
    }
    try {
      return search.get();
    } finally {
      SEARCHES.release();
    }
  }

  /**
   * Reviews a running plan, unless that would delay a search or exceed the budget; its next safe
   * point tries again.
   */
  static <T> Optional<T> tryRunReview(Supplier<Optional<T>> review) {
    if (SEARCHES.hasQueuedThreads() || !hasReviewBudget() || !REVIEWS.tryAcquire()) {
      return Optional.empty();
    }
    try {
      if (!SEARCHES.tryAcquire()) {
        return Optional.empty();
      }
      long startNanos = System.nanoTime();
      try {
        return review.get();
      } finally {
        chargeReview(System.nanoTime() - startNanos);
        SEARCHES.release();
      }
    } finally {
      REVIEWS.release();
    }
  }

  private static synchronized boolean hasReviewBudget() {
    return REVIEW_SECONDS.refillTokens(System.nanoTime() / 1e9, REVIEW_CPU_FRACTION * CORE_COUNT)
        > 0;
  }

  private static synchronized void chargeReview(long nanos) {
    REVIEW_SECONDS.spendTokens(Math.min(MAX_CHARGE_SECONDS, nanos / 1e9));
  }
}
