package io.crosswind.planner.estimation;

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
  private static final double SHAPE_BYTE_COUNT = 90;
  private static final int MAX_SHAPES_PER_MESSAGE = 200;

  /** {@code changeCount} increases at each change point of one of the sender's models. */
  public record Update(
      long changeCount, List<Report> reports, List<WorkModel.ShapeEstimate> shapes) {}

  private record Key(Class<?> type, String subject) {}

  private record SentReport(Report report, double sendSeconds) {}

  private final Map<Key, SentReport> sentReports = new HashMap<>();
  private final Map<Long, WorkModel.ShapeEstimate> pendingShapes = new LinkedHashMap<>();
  private final TokenBucket budget = new TokenBucket(4000);
  private double lastRefreshSeconds = Double.NEGATIVE_INFINITY;

  /** Queues an estimate. It replaces a queued one of the same shape. */
  public void addShape(WorkModel.ShapeEstimate estimate) {
    if (pendingShapes.size() < WorkModel.MAX_SHAPE_COUNT) {
      pendingShapes.put(estimate.shape(), estimate);
    }
  }

  /** Sends everything again, because the receiver has restarted. */
  public void resetReceiver() {
    sentReports.clear();
  }

  /** Returns the message to send now, if any. */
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
      if (sent == null
          || report.differsFrom(sent.report())
          || (isRefreshDue && nowSeconds - sent.sendSeconds() >= REFRESH_INTERVAL_SECONDS)) {
        chosenReports.add(report);
        sentReports.put(key, new SentReport(report, nowSeconds));
      }
    }
    List<WorkModel.ShapeEstimate> shapes = new ArrayList<>();
    if (isRefreshDue) {
      lastRefreshSeconds = nowSeconds;
      double shapeBudget = Math.max(500, BUDGET_FRACTION * linkBytesPerSecond / 2);
      double maxShapeCount = Math.min(MAX_SHAPES_PER_MESSAGE, shapeBudget / SHAPE_BYTE_COUNT);
      Iterator<WorkModel.ShapeEstimate> iterator = pendingShapes.values().iterator();
      while (iterator.hasNext() && shapes.size() < maxShapeCount) {
        shapes.add(iterator.next());
        iterator.remove();
      }
    }
    if (chosenReports.isEmpty() && !isRefreshDue) {
      return Optional.empty();
    }
    budget.spendTokens(
        MESSAGE_BYTE_COUNT
            + chosenReports.size() * REPORT_BYTE_COUNT
            + shapes.size() * SHAPE_BYTE_COUNT);
    return Optional.of(new Update(changeCount, chosenReports, shapes));
  }
}
