package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.estimation.TokenBucket;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.FairExecutor;
import io.crosswind.server.concurrent.FairSemaphore;
import io.crosswind.server.config.LimitsConfig;
import io.crosswind.server.query.QueryRequest;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the plan searches that run at once in this process, and shares them among users. See
 * journal/scale-bursts.md and journal/clients-isolation.md.
 */
final class PlanningGate {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final FairSemaphore SEARCHES =
      new FairSemaphore(Math.max(1, CORE_COUNT * 3 / 4), /* reservedPermitCount= */ 8);
  private static final FairExecutor EXECUTOR = new FairExecutor("planning", SEARCHES);
  private static final Semaphore REVIEWS = new Semaphore(Math.max(1, CORE_COUNT / 4));

  /** The share of the cores that reviews may use. In a burst, every query is late. */
  private static final double REVIEW_CPU_FRACTION = 0.02;

  /**
   * A longer review has waited for a core or loaded classes, and must not block others for long.
   */
  private static final double MAX_CHARGE_SECONDS = 0.05;

  private static final TokenBucket REVIEW_SECONDS = new TokenBucket(0.2);

  private PlanningGate() {}

  /**
   * Runs a search that a query cannot do without. Refuses it after {@code max_queue_ms}. A
   * cancellation or timeout interrupts it.
   */
  static <T> T runSearch(
      QueryRequest request,
      LimitsConfig limits,
      CancellationToken cancellation,
      Supplier<T> search) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.receivedNanos());
    long timeoutMillis =
        request.timeoutMillis() > 0 ? Math.max(1, request.timeoutMillis() - elapsedMillis) : 0;
    return EXECUTOR.runTask(
        request.user(), limits.maxQueueMs(), timeoutMillis, cancellation, search);
  }

  static <T> T runSearch(QueryRequest request, LimitsConfig limits, Supplier<T> search) {
    return runSearch(request, limits, new CancellationToken(), search);
  }

  /**
   * Reviews a running plan, unless that would delay a search or exceed the budget; its next safe
   * point tries again.
   */
  static <T> Optional<T> tryRunReview(Supplier<Optional<T>> review) {
    if (!SEARCHES.hasSharedPermit() || !hasReviewBudget() || !REVIEWS.tryAcquire()) {
      return Optional.empty();
    }
    long startNanos = System.nanoTime();
    try {
      return review.get();
    } finally {
      chargeReview(System.nanoTime() - startNanos);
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
