package io.crosswind.server.scheduling;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits the statements that a server takes from other copies of its source to its free slots plus
 * the statements that it has just finished. An idle server therefore attracts no herd, although the
 * statements that it has accepted arrive only a round trip later. Not thread-safe.
 */
final class TransferBudget {
  /** About the time from an acceptance until the statement arrives. */
  private static final long WINDOW_NANOS = Duration.ofMillis(250).toNanos();

  private final Deque<Long> completionNanos = new ArrayDeque<>();
  private final Deque<Long> acceptanceNanos = new ArrayDeque<>();

  void recordCompletion(long nowNanos) {
    removeExpiredEvents(nowNanos);
    completionNanos.add(nowNanos);
  }

  boolean tryAcceptTransfer(long nowNanos, int freeSlotCount) {
    removeExpiredEvents(nowNanos);
    return acceptanceNanos.size() < completionNanos.size() + freeSlotCount
        && acceptanceNanos.add(nowNanos);
  }

  private void removeExpiredEvents(long nowNanos) {
    removeExpiredEvents(completionNanos, nowNanos);
    removeExpiredEvents(acceptanceNanos, nowNanos);
  }

  private static void removeExpiredEvents(Deque<Long> eventNanos, long nowNanos) {
    while (!eventNanos.isEmpty() && nowNanos - eventNanos.getFirst() > WINDOW_NANOS) {
      eventNanos.removeFirst();
    }
  }
}
