package io.crosswind.server.source;

import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.StatementForm;
import io.crosswind.planner.schema.TableTraits;
import io.micrometer.core.instrument.Metrics;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Asks a server for its plan before a long index search, and allows only bitmap scans if the server
 * would scan that table. A needless search costs at most about twice a scan, because a bitmap reads
 * each page once; a needless scan costs the whole table. See journal/statement-overruns.md.
 */
final class PlanCheck {
  /** A scan of the table must read this many times the pages of the search. */
  private static final double MIN_PAGE_RATIO = 4;

  /**
   * Reports the statement as running only if its check is late, so that a stalled server is hedged.
   * Otherwise its wait for a slot after the check would count as execution time.
   */
  static final class Listener implements StatementListener, AutoCloseable {
    private static final double MIN_DELAY_SECONDS = 0.25;

    private final StatementListener delegate;
    private final long delayNanos;
    private boolean isClosed;

    Listener(StatementListener delegate, double roundTripSeconds) {
      this.delegate = delegate;
      delayNanos = (long) ((MIN_DELAY_SECONDS + 4 * roundTripSeconds) * 1e9);
    }

    @Override
    public void markRunning() {
      CompletableFuture.delayedExecutor(
              delayNanos, TimeUnit.NANOSECONDS, Thread::startVirtualThread)
          .execute(this::markRunningUnlessClosed);
    }

    @Override
    public void recordSample(boolean isWaitingForPath) {
      delegate.recordSample(isWaitingForPath);
    }

    @Override
    public void recordLockWait() {
      delegate.recordLockWait();
    }

    @Override
    public synchronized void close() {
      isClosed = true;
    }

    private synchronized void markRunningUnlessClosed() {
      if (!isClosed) {
        delegate.markRunning();
      }
    }
  }

  private PlanCheck() {}

  /**
   * Returns {@code statement}, with hints if it needs them.
   *
   * @param scannedTableLister see {@link ServerSession#listScannedTables}
   */
  static SourceStatement checkStatement(
      OwnedServer server, SourceStatement statement, Supplier<Set<String>> scannedTableLister) {
    List<String> searchedTables =
        statement.pageReads().stream()
            .filter(reads ->
                MIN_PAGE_RATIO * (reads.sequentialPageCount() + reads.randomPageCount())
                    < (double) reads.tablePageCount())
            .map(reads -> reads.table().name())
            .toList();
    if (searchedTables.isEmpty()
        || !StatementForm.isWorthPlanCheck(
            statement.pageReads(),
            server.getDisk().predictIdleSeconds(statement),
            server.getRoundTripSeconds(),
            statement.countInputBytes())
        || !isCheckable(statement)
        || server.hasSerialSnapshots()) {
      return statement;
    }
    boolean isScanned = scannedTableLister.get().stream().anyMatch(searchedTables::contains);
    Metrics.counter(
            "crosswind.source.plan.checks",
            "server",
            server.getConfig().name(),
            "outcome",
            isScanned ? "corrected" : "confirmed")
        .increment();
    return isScanned
        ? statement.withPages(
            statement.pageReads().stream()
                .map(reads -> reads.withAccess(reads.access(), PageReads.IndexUse.SEARCH))
                .toList(),
            null)
        : statement;
  }

  /** Planning a view can run its functions. */
  private static boolean isCheckable(SourceStatement statement) {
    return statement.chunking() == null
        && statement.range().isEmpty()
        && statement.tables().stream().allMatch(table -> table.traits().equals(TableTraits.STORED));
  }
}
