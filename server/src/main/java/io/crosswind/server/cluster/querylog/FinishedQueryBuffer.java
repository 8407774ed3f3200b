package io.crosswind.server.cluster.querylog;

import io.crosswind.server.query.QueryReport;
import java.util.ArrayList;
import java.util.List;

/**
 * The queries whose final reports this voter has applied, until the history takes them. It is not
 * replicated state. Thread-safe, and no method blocks.
 */
public final class FinishedQueryBuffer {
  private static final int QUERY_BYTE_COUNT = 1_000;
  private static final long DUE_BYTE_COUNT = 2 << 20;

  /**
   * Reached only while the history's disk hangs. The dropped range is copied from another voter.
   */
  private static final long MAX_BYTE_COUNT =
      Math.max(8 * DUE_BYTE_COUNT, Runtime.getRuntime().maxMemory() / 32);

  /** All the queries that the entries from {@code startIndex} up to {@code endIndex} finished. */
  public record Run(long logId, long startIndex, long endIndex, List<FinishedQuery> queries) {}

  /** {@code summary} has truncated texts, and no stages. */
  public record FinishedQuery(long logIndex, QueryReport summary, byte[] compressedStages) {
    public QueryReport expandReport() {
      return Reports.replaceContent(
          summary, summary.sql(), LoggedQuery.decompressStages(compressedStages));
    }
  }

  private final List<Run> runs = new ArrayList<>();
  private final List<LoggedQuery> entryQueries = new ArrayList<>();
  private long byteCount;

  /** The end of the applied entries, or -1 if the next entry may not follow the last one. */
  private long endIndex = -1;

  private Runnable dueListener = () -> {};

  /** {@code listener} runs while {@link #isDue}, and must not block. */
  public synchronized void setDueListener(Runnable listener) {
    dueListener = listener;
  }

  public synchronized boolean isDue() {
    return byteCount >= DUE_BYTE_COUNT;
  }

  public synchronized List<Run> takeRuns() {
    List<Run> taken = List.copyOf(runs);
    runs.clear();
    byteCount = 0;
    return taken;
  }

  /** Adds a query that the entry being applied has finished. */
  synchronized void addQuery(LoggedQuery query) {
    entryQueries.add(query);
  }

  /** Assigns the added queries to an entry. Entries that Ratis itself wrote are never reported. */
  synchronized void finishEntry(long logId, long index) {
    if (byteCount > MAX_BYTE_COUNT) {
      var _ = takeRuns();
    }
    Run last = runs.isEmpty() ? null : runs.getLast();
    boolean extendsRun = last != null && last.logId() == logId && last.endIndex() == endIndex;
    Run run =
        extendsRun
            ? runs.removeLast()
            : new Run(logId, endIndex < 0 ? index : endIndex, index, new ArrayList<>());
    for (LoggedQuery query : entryQueries) {
      QueryReport summary = Reports.shrinkForListing(query.getReport());
      run.queries().add(new FinishedQuery(index, summary, query.compressedStages()));
      byteCount += QUERY_BYTE_COUNT + summary.sql().length() + query.compressedStages().length;
    }
    entryQueries.clear();
    endIndex = index + 1;
    // A log that an earlier release created has no ID until its first election.
    if (logId != 0) {
      runs.add(new Run(logId, run.startIndex(), endIndex, run.queries()));
    }
    if (isDue()) {
      dueListener.run();
    }
  }

  /** Called when the state is replaced, which may skip or repeat entries. */
  synchronized void interruptRun() {
    entryQueries.clear();
    endIndex = -1;
  }
}
