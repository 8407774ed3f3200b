package io.crosswind.server.source;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.crosswind.planner.estimation.TokenBucket;
import io.crosswind.server.scheduling.ConnectionBudget;

/**
 * Limits the rate at which the databases of one address begin to borrow connections for queued
 * statements. Each borrower logs in and reads all other claims, so two queries over hundreds of
 * databases would otherwise cost the server several times their own work. One instance serves one
 * database, on one thread. See journal/scale-many-sources.md.
 */
final class BorrowingLimiter {
  private static final int MAX_BURST_COUNT = ConnectionBudget.MANY_SESSION_COUNT;
  private static final double BORROWERS_PER_SECOND = 2;

  /** A borrower needs no new token after a shorter time without a queue. */
  private static final double RETENTION_SECONDS = 3;

  private static final LoadingCache<String, TokenBucket> TOKENS_BY_ENDPOINT =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(_ -> new TokenBucket(MAX_BURST_COUNT));

  private final TokenBucket tokens;
  private double lastBorrowSeconds = Double.NEGATIVE_INFINITY;

  BorrowingLimiter(String endpoint) {
    tokens = TOKENS_BY_ENDPOINT.get(endpoint);
  }

  /** Returns whether the database's queued statements count as demand at {@code nowSeconds}. */
  boolean tryBorrow(double nowSeconds) {
    if (nowSeconds - lastBorrowSeconds > RETENTION_SECONDS) {
      synchronized (tokens) {
        if (tokens.refillTokens(nowSeconds, BORROWERS_PER_SECOND) < 1) {
          return false;
        }
        tokens.spendTokens(1);
      }
    }
    lastBorrowSeconds = nowSeconds;
    return true;
  }
}
