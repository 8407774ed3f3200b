package io.crosswind.server.execution.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits how often and for how long one query is retried. Failures that are far apart count as
 * separate incidents, so that a long query survives several. No gateway can be replaced without a
 * quorum, so an incident's time starts again when the quorum returns. An incident may last as long
 * as the work that giving up would discard.
 */
final class RetryBudget {
  private static final long MAX_INCIDENT_NANOS = Duration.ofSeconds(20).toNanos();

  /** A retry that has run for this long has succeeded, and the next failure is a new incident. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(4).toNanos();

  /** A shorter time before a failure may be the wait for that failure's detection, and no work. */
  private static final long MIN_WORK_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long MAX_EXTENDED_INCIDENT_NANOS = Duration.ofMinutes(5).toNanos();
  private static final long FIRST_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_INCIDENT_COUNT = 10;

  private final LongSupplier nanoClock;
  private final BooleanSupplier hasQuorum;
  private final Set<String> changedSources = new HashSet<>();
  private int incidentCount;
  private long incidentStartNanos;
  private long lastRetryNanos;
  private long delayNanos;
  private long workNanos;

  RetryBudget(LongSupplier nanoClock, BooleanSupplier hasQuorum) {
    this.hasQuorum = hasQuorum;
    this.nanoClock = nanoClock;
    lastRetryNanos = nanoClock.getAsLong();
  }

  synchronized boolean isExhausted() {
    return hasRecovered()
        ? incidentCount >= MAX_INCIDENT_COUNT
        : lastRetryNanos - incidentStartNanos
            > Math.clamp(workNanos, MAX_INCIDENT_NANOS, MAX_EXTENDED_INCIDENT_NANOS);
  }

  /**
   * Returns whether the query has run long enough to wait for a source that is known to be down.
   */
  synchronized boolean hasWorkAtStake() {
    return workNanos > 0 || nanoClock.getAsLong() - lastRetryNanos >= MIN_WORK_NANOS;
  }

  /**
   * Renews the budget for the first schema change of each source. A rolling migration can outlast
   * one incident, but it ends with the last source.
   */
  synchronized void recordSchemaChange(String source) {
    if (changedSources.add(source)) {
      incidentCount = 0;
    }
  }

  private boolean hasRecovered() {
    return incidentCount == 0 || nanoClock.getAsLong() - lastRetryNanos > RECOVERY_NANOS;
  }

  /**
   * Plans after the backoff, and again while a source or gateway that it needs is unreachable or
   * starting.
   */
  <T> T retryPlanning(Supplier<T> planner) {
    while (true) {
      while (!tryStartRetry()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(FIRST_DELAY_NANOS));
      }
      try {
        return planner.get();
      } catch (QueryException failure) {
        if (!isRetriable(failure.getError()) || isExhausted()) {
          throw failure;
        }
      }
    }
  }

  /** Returns whether planning that has failed with {@code error} may succeed later. */
  static boolean isRetriable(QueryError error) {
    return error.sqlState().startsWith("08")
        || error.sqlState().equals(SqlState.CANNOT_CONNECT_NOW)
        || error.kind() == QueryError.Kind.TRANSIENT
        || error.retryAfterMillis() > 0;
  }

  /** Returns whether the backoff since the last retry has passed, and if so counts a retry. */
  synchronized boolean tryStartRetry() {
    long nowNanos = nanoClock.getAsLong();
    if (hasRecovered()) {
      if (nowNanos - lastRetryNanos >= MIN_WORK_NANOS) {
        workNanos += nowNanos - lastRetryNanos;
      }
      incidentCount++;
      incidentStartNanos = nowNanos;
      delayNanos = 0;
    } else if (nowNanos - lastRetryNanos < delayNanos) {
      return false;
    } else if (!hasQuorum.getAsBoolean()) {
      incidentStartNanos = nowNanos;
    }

    lastRetryNanos = nowNanos;
    delayNanos = Math.clamp(2 * delayNanos, FIRST_DELAY_NANOS, MAX_DELAY_NANOS);
    return true;
  }
}
