package io.crosswind.server.cluster;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Makes the voters campaign in turn, a round trip apart, once the leader is known to be gone.
 * Raft's random timeouts would take seconds, and as long again after a split vote or a candidate
 * whose log is behind. They still apply if these attempts fail. Used by one thread.
 */
final class ElectionTimer {
  /** Covers the threads and syncs of both sides of a vote. */
  private static final long MIN_TURN_NANOS = Duration.ofMillis(150).toNanos();

  private static final long MAX_TURN_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each attempt raises the term, which interrupts an election that Ratis has started. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final LongSupplier nanoClock;
  private boolean hasLeader;
  private int remainingAttemptCount;
  private long expectedTerm;
  private long dueNanos;

  ElectionTimer(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void recordLeader(long term) {
    hasLeader = true;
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
    if (hasLeader) {
      hasLeader = false;
      remainingAttemptCount = MAX_ATTEMPT_COUNT;
      dueNanos = nowNanos + rank * turnNanos;
    }
    if (term > expectedTerm) {
      // Another voter is campaigning, and is this node's leader within a turn if it wins.
      expectedTerm = term;
      dueNanos = nowNanos + turnNanos + rank * turnNanos / 2;
    }
    if (remainingAttemptCount == 0 || nowNanos - dueNanos < 0) {
      return false;
    }
    remainingAttemptCount--;
    expectedTerm = term + 1;
    dueNanos = nowNanos + (3 + rank) * turnNanos;
    return true;
  }
}
