package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.Correction;
import io.crosswind.planner.cost.WorkModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses what one node sends to one other node, within a fraction of their link's bandwidth:
 * changed values first, then values that are due for a refresh, then what the work model learned.
 */
public final class ReportScheduler {
  private static final double BUDGET_FRACTION = 0.0025;
  private static final double REFRESH_INTERVAL_SECONDS = 30;

  /** A message, even an empty one, tells the receiver that the values it omits have not changed. */
  private static final double KEEPALIVE_INTERVAL_SECONDS = 2;

  private static final double MESSAGE_BYTE_COUNT = 200;
  private static final double REPORT_BYTE_COUNT = 90;
  private static final double CORRECTION_BYTE_COUNT = 32;
  private static final int MAX_CORRECTIONS_PER_MESSAGE = 200;

  /** {@code changeCount} increases at each change point of one of the sender's models. */
  public record Update(long changeCount, List<Report> reports, List<Correction> corrections) {}

  private record Key(Class<?> type, String subject) {}

  private record SentReport(Report report, double sendSeconds) {}

  private final Map<Key, SentReport> sentReports = new HashMap<>();
  private final Map<Key, Report> comparedReports = new HashMap<>();
  private final Map<Long, Correction> pendingCorrections = new LinkedHashMap<>();
  private final TokenBucket budget = new TokenBucket(4000);
  private double lastRefreshSeconds = Double.NEGATIVE_INFINITY;

  /** Queues a correction. It replaces a queued one with the same key. */
  public void addCorrection(Correction correction) {
    if (pendingCorrections.size() < WorkModel.MAX_CORRECTION_COUNT) {
      pendingCorrections.put(correction.key(), correction);
    }
  }

  /** Sends everything again, because the receiver has restarted. */
  public void resetReceiver() {
    sentReports.clear();
  }

  /** Returns the message to send now, if any. */
  @SuppressWarnings("ReferenceEquality")
  public Optional<Update> chooseUpdate(
      double nowSeconds, double linkBytesPerSecond, long changeCount, List<Report> reports) {
    double balance = budget.refillTokens(nowSeconds, BUDGET_FRACTION * linkBytesPerSecond);
    if (balance < MESSAGE_BYTE_COUNT) {
      return Optional.empty();
    }
    // Refreshes leave half of the budget untouched, so that a change is never held up by them.
    boolean isRefreshDue =
        nowSeconds - lastRefreshSeconds >= KEEPALIVE_INTERVAL_SECONDS && balance > 2000;
    List<Report> chosenReports = new ArrayList<>();
    for (Report report : reports) {
      var key = new Key(report.getClass(), report.getSubject());
      SentReport sent = sentReports.get(key);
      // The report of an unused server is the same object for many calls.
      boolean isCompared = comparedReports.put(key, report) == report;
      if (sent == null
          || (!isCompared && report.differsFrom(sent.report()))
          || (isRefreshDue && nowSeconds - sent.sendSeconds() >= REFRESH_INTERVAL_SECONDS)) {
        chosenReports.add(report);
        sentReports.put(key, new SentReport(report, nowSeconds));
      }
    }
    List<Correction> corrections = new ArrayList<>();
    if (isRefreshDue) {
      lastRefreshSeconds = nowSeconds;
      double correctionBudget = Math.max(500, BUDGET_FRACTION * linkBytesPerSecond / 2);
      double maxCorrectionCount =
          Math.min(MAX_CORRECTIONS_PER_MESSAGE, correctionBudget / CORRECTION_BYTE_COUNT);
      Iterator<Correction> iterator = pendingCorrections.values().iterator();
      while (iterator.hasNext() && corrections.size() < maxCorrectionCount) {
        corrections.add(iterator.next());
        iterator.remove();
      }
    }
    if (chosenReports.isEmpty() && !isRefreshDue) {
      return Optional.empty();
    }
    budget.spendTokens(
        MESSAGE_BYTE_COUNT
            + chosenReports.size() * REPORT_BYTE_COUNT
            + corrections.size() * CORRECTION_BYTE_COUNT);
    return Optional.of(new Update(changeCount, chosenReports, corrections));
  }
}
