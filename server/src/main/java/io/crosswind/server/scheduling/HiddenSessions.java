package io.crosswind.server.scheduling;

import java.util.HashMap;
import java.util.Map;

/**
 * Judges the busy sessions whose waits Crosswind's role may not see. Such a session counts as
 * waiting for the device, until it has been seen to start transactions as fast beside a scan's
 * reads as between them. Not thread-safe.
 */
final class HiddenSessions {
  /** A session is judged once it has been busy for this long beside reads, and between them. */
  private static final double MIN_OBSERVED_SECONDS = 0.5;

  private static final double MIN_RATE_RATIO = 0.7;

  /** A session may change what it does, so it is judged again after this long. */
  private static final double RETENTION_SECONDS = 120;

  private static final class Rate {
    long transactionCount;
    double seconds;

    double computeRate() {
      return (double) transactionCount / seconds;
    }
  }

  private record Session(double firstSeconds, Rate besideReads, Rate betweenReads) {
    boolean isUnaffected() {
      return Math.min(besideReads.seconds, betweenReads.seconds) >= MIN_OBSERVED_SECONDS
          && besideReads.computeRate() >= MIN_RATE_RATIO * betweenReads.computeRate();
    }
  }

  private final Map<Long, Session> sessionsByProcessId = new HashMap<>();
  private ReadSample.Sessions previous = ReadSample.Sessions.IDLE;
  private double previousSeconds;

  /** {@code followsPause} tells whether the device was free of scans before the read. */
  void recordRead(double nowSeconds, ReadSample sample, boolean followsPause) {
    sessionsByProcessId
        .values()
        .removeIf(session -> nowSeconds - session.firstSeconds() > RETENTION_SECONDS);
    double pauseSeconds = nowSeconds - sample.seconds() - previousSeconds;
    // After a longer pause, a process ID may belong to another session.
    if (followsPause && pauseSeconds > 0 && pauseSeconds < RETENTION_SECONDS / 10) {
      recordInterval(nowSeconds, previous, sample.before(), pauseSeconds, false);
    }
    recordInterval(nowSeconds, sample.before(), sample.after(), sample.seconds(), true);
    previous = sample.after();
    previousSeconds = nowSeconds;
  }

  /**
   * Returns whether one of {@code sessions} may be waiting for the device. One long statement
   * starts no transaction, so every busy session counts while {@code isDeviceShared}.
   */
  boolean isAnyWaiting(ReadSample.Sessions sessions, boolean isDeviceShared) {
    return sessions.isWaiting()
        || sessions.hiddenTransactionCounts().keySet().stream()
            .map(sessionsByProcessId::get)
            .anyMatch(session -> isDeviceShared || session == null || !session.isUnaffected());
  }

  private void recordInterval(
      double nowSeconds,
      ReadSample.Sessions start,
      ReadSample.Sessions end,
      double seconds,
      boolean isRead) {
    end.hiddenTransactionCounts()
        .forEach((processId, endCount) -> {
          Long startCount = start.hiddenTransactionCounts().get(processId);
          if (startCount != null && startCount >= 0 && startCount <= endCount) {
            Session session =
                sessionsByProcessId.computeIfAbsent(
                    processId, _ -> new Session(nowSeconds, new Rate(), new Rate()));
            Rate rate = isRead ? session.besideReads() : session.betweenReads();
            rate.transactionCount += endCount - startCount;
            rate.seconds += seconds;
          }
        });
  }
}
