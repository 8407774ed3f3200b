package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.estimation.TokenBucket;
import io.crosswind.server.admission.AdmissionController;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.FairExecutor;
import io.crosswind.server.concurrent.FairSemaphore;
import io.crosswind.server.config.LimitsConfig;
import io.crosswind.server.query.ClientQuery;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the plan searches that run at once in this process, and shares them among users. See
 * journal/scale-bursts.md and journal/clients-isolation.md.
 */
final class PlanningGate {
  private static final long ACKNOWLEDGED_QUEUE_MILLIS = 60_000;

  /** No user name contains a zero byte. */
  private static final String ADMITTED_QUEUE_SUFFIX = "\0admitted";

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final FairSemaphore SEARCHES =
      new FairSemaphore(Math.max(1, CORE_COUNT * 3 / 4), /* reservedPermitCount= */ 8);
  private static final FairExecutor EXECUTOR = new FairExecutor("planning", SEARCHES);
  private static final Semaphore REVIEWS = new Semaphore(Math.max(1, CORE_COUNT / 4));

  /**
   * A longer review has waited for a core or loaded classes, and must not block others for long.
   */
  private static final double MAX_CHARGE_SECONDS = 0.05;

  /** Each purpose has its own share of the cores, so that a frequent one starves no other. */
  enum ReviewPurpose {
    /** A stage's rows are far from its estimate, so another plan is likely to be better. */
    ROW_VIOLATION(0.05),
    /** Time has passed or a model has changed. In a burst, every query is late. */
    TIMING(0.02),
    /** A finished query teaches the work model. */
    LEARNING(0.02);

    private final double cpuFraction;

    ReviewPurpose(double cpuFraction) {
      this.cpuFraction = cpuFraction;
    }
  }

  /** A budget holds what one core earns in this time. */
  private static final double BUDGET_SECONDS = 10;

  private static final Map<ReviewPurpose, TokenBucket> BUDGETS = new EnumMap<>(ReviewPurpose.class);

  private PlanningGate() {}

  /**
   * Runs a search that a query cannot do without. Refuses it after {@code maxQueueMillis}. A
   * cancellation or timeout interrupts it.
   */
  static <T> T runSearch(
      ClientQuery request,
      long maxQueueMillis,
      CancellationToken cancellation,
      Supplier<T> search) {
    return EXECUTOR.runTask(
        request.user(), maxQueueMillis, getRemainingMillis(request), cancellation, search);
  }

  /**
   * Runs the search of a query that is already admitted. These have a queue of their own, so that
   * they delay no search of their user that may end in a refusal.
   */
  static <T> T runAdmittedSearch(
      ClientQuery request,
      LimitsConfig limits,
      CancellationToken cancellation,
      Supplier<T> search) {
    return EXECUTOR.runPacedTask(
        request.user() + ADMITTED_QUEUE_SUFFIX,
        AdmissionController.LATE_LIMIT_FACTOR * limits.maxQueueMs(),
        getRemainingMillis(request),
        cancellation,
        search);
  }

  /** Returns what is left of {@code statement_timeout}, or 0 for none. Throws if it has passed. */
  static long getRemainingMillis(ClientQuery request) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.receivedNanos());
    long timeoutMillis = request.timeoutMillis() > 0 ? request.timeoutMillis() - elapsedMillis : 0;
    if (request.timeoutMillis() > 0 && timeoutMillis <= 0) {
      throw new QueryException(QueryAttempt.TIMED_OUT);
    }
    return timeoutMillis;
  }

  /**
   * Runs the search of a retry or takeover. An acknowledged query is not refused under overload.
   */
  static <T> T runSearch(
      ClientQuery request,
      LimitsConfig limits,
      CancellationToken cancellation,
      Supplier<T> search) {
    return runSearch(
        request, Math.max(limits.maxQueueMs(), ACKNOWLEDGED_QUEUE_MILLIS), cancellation, search);
  }

  /**
   * Reviews a running plan, unless that would delay a search or exceed the budget; its next safe
   * point tries again.
   */
  static <T> Optional<T> tryRunReview(ReviewPurpose purpose, Supplier<Optional<T>> review) {
    if (!SEARCHES.hasSharedPermit() || !hasBudget(purpose) || !REVIEWS.tryAcquire()) {
      return Optional.empty();
    }
    long startNanos = System.nanoTime();
    try {
      return review.get();
    } finally {
      chargeReview(purpose, System.nanoTime() - startNanos);
      REVIEWS.release();
    }
  }

  private static synchronized boolean hasBudget(ReviewPurpose purpose) {
    return getBudget(purpose)
            .refillTokens(System.nanoTime() / 1e9, purpose.cpuFraction * CORE_COUNT)
        > 0;
  }

  private static synchronized void chargeReview(ReviewPurpose purpose, long nanos) {
    getBudget(purpose).spendTokens(Math.min(MAX_CHARGE_SECONDS, nanos / 1e9));
  }

  private static TokenBucket getBudget(ReviewPurpose purpose) {
    return BUDGETS.computeIfAbsent(
        purpose, _ -> new TokenBucket(BUDGET_SECONDS * purpose.cpuFraction));
  }
}
