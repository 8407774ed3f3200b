package io.crosswind.server.cluster.election;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Makes the voters campaign in turn once the leader is known to be gone. Raft's random timeouts
 * would take seconds, and as long again after a split vote or a candidate whose log is behind. They
 * still apply if these attempts fail. Used by one thread.
 */
final class ElectionTimer {
  /** Covers the threads and syncs of both sides of a vote. */
  private static final long MIN_TURN_NANOS = Duration.ofMillis(150).toNanos();

  private static final long MAX_TURN_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each attempt raises the term, which interrupts an election that Ratis has started. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** How long a campaign has before the next begins. Two in one term split the vote. */
  private static final int CAMPAIGN_TURN_COUNT = 3;

  private final LongSupplier nanoClock;
  private boolean isResetDue;
  private int remainingAttemptCount;
  private long expectedTerm;
  private long firstDueNanos;

  ElectionTimer(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void recordLeader(long term) {
    resetAttempts(term);
  }

  /** Allows {@code MAX_ATTEMPT_COUNT} attempts, timed from the next {@link #tryStartAttempt}. */
  void resetAttempts(long term) {
    isResetDue = true;
    expectedTerm = term;
  }

  /**
   * Returns whether this node, which knows no leader, should campaign now.
   *
   * @param rank how many candidates precede this one
   * @param rttMillis the longest round trip to a candidate
   */
  boolean tryStartAttempt(long term, int rank, int rttMillis) {
    long nowNanos = nanoClock.getAsLong();
    long turnNanos =
        Math.min(MAX_TURN_NANOS, MIN_TURN_NANOS + TimeUnit.MILLISECONDS.toNanos(rttMillis) * 3 / 2);
    if (isResetDue) {
      isResetDue = false;
      remainingAttemptCount = MAX_ATTEMPT_COUNT;
      firstDueNanos = nowNanos;
    }
    if (term > expectedTerm) {
      // Another voter is campaigning, and is this node's leader within a turn if it wins.
      expectedTerm = term;
      firstDueNanos = nowNanos + turnNanos;
    }
    if (remainingAttemptCount == 0
        || nowNanos - firstDueNanos < turnNanos * CAMPAIGN_TURN_COUNT * rank) {
      return false;
    }
    remainingAttemptCount--;
    expectedTerm = term + 1;
    firstDueNanos = nowNanos + CAMPAIGN_TURN_COUNT * turnNanos;
    return true;
  }
}
