package io.crosswind.server.scheduling;

import io.crosswind.planner.plan.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which scan runs the next chunk. The oldest ready scan gets half of the time, so later
 * arrivals at most double the time that a scan would take in arrival order. Users share the rest in
 * turn. Not thread-safe. See journal/admission-delay-controller.md.
 */
final class ChunkOrder {
  /** A scan waits for one of its user that needs at most this long, unless it is much shorter. */
  private static final double MAX_BLOCKING_SECONDS = 2;

  private static final double MIN_OVERTAKING_RATIO = 4;

  /** Bounds the effect of an absurd estimate. */
  private static final double MAX_CHARGED_SECONDS = 4 * Operation.Chunking.CHUNK_SECONDS;

  /** What the order depends on, of one scan. */
  static class Entry {
    final String user;
    final ScanCursor cursor;
    int runningCount;

    /** The queries whose merged statements the scan runs. */
    int memberCount = 1;

    long lastGrant;

    Entry(String user, ScanCursor cursor) {
      this.user = user;
      this.cursor = cursor;
    }

    double estimateMemberSeconds() {
      return cursor.estimateRemainingSeconds() / memberCount;
    }
  }

  /** The time of the chunks granted by arrival, less that of the chunks granted in turn. */
  private double arrivalOrderSeconds;

  private long grantCount;

  /** Both lists are in arrival order, and {@code ready} is not empty. */
  <E extends Entry> E chooseScan(List<E> ready, List<E> all) {
    List<E> candidates = arrivalOrderSeconds <= 0 ? List.of() : listUnblockedScans(ready);
    return candidates.isEmpty() ? ready.getFirst() : chooseInTurn(candidates, all);
  }

  /** {@code isContended} tells whether another scan was ready too. */
  void recordGrant(Entry scan, double seconds, boolean isContended) {
    scan.lastGrant = ++grantCount;
    if (isContended) {
      arrivalOrderSeconds +=
          (arrivalOrderSeconds <= 0 ? 1 : -1) * Math.min(seconds, MAX_CHARGED_SECONDS);
    }
  }

  /**
   * Returns the scans after the first that wait behind no short scan of their own user. Taking
   * turns with one of similar length would delay both, and a scan that has not started can be
   * merged.
   */
  private static <E extends Entry> List<E> listUnblockedScans(List<E> ready) {
    Map<String, Double> shortestSecondsByUser = new HashMap<>();
    List<E> unblocked = new ArrayList<>();
    for (E scan : ready) {
      double seconds = scan.estimateMemberSeconds();
      double shortestSeconds =
          shortestSecondsByUser.getOrDefault(scan.user, Double.POSITIVE_INFINITY);
      if (!shortestSecondsByUser.isEmpty()
          && shortestSeconds > Math.min(MAX_BLOCKING_SECONDS, MIN_OVERTAKING_RATIO * seconds)) {
        unblocked.add(scan);
      }
      shortestSecondsByUser.put(scan.user, Math.min(seconds, shortestSeconds));
    }
    return unblocked;
  }

  /** Users take turns, and a user's scans likewise. */
  private static <E extends Entry> E chooseInTurn(List<E> candidates, List<E> all) {
    Map<String, Integer> runningCountsByUser = new HashMap<>();
    Map<String, Long> lastGrantsByUser = new HashMap<>();
    for (E scan : all) {
      runningCountsByUser.merge(scan.user, scan.runningCount, Integer::sum);
      lastGrantsByUser.merge(scan.user, scan.lastGrant, Math::max);
    }
    return Collections.min(
        candidates,
        Comparator.<E>comparingInt(scan -> runningCountsByUser.getOrDefault(scan.user, 0))
            .thenComparingLong(scan -> lastGrantsByUser.getOrDefault(scan.user, 0L))
            .thenComparingLong(scan -> scan.lastGrant));
  }
}
