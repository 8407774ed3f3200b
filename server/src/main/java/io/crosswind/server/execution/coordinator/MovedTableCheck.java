package io.crosswind.server.execution.coordinator;

import io.crosswind.server.catalog.CatalogService;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.PinnedTable;
import io.crosswind.server.config.TableConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fails a running query that reads the old tables of an edited entry in a snapshot that may be
 * newer than the edit. See journal/bugs/bug-takeover-moved-rows.md. For one thread at a time.
 */
final class MovedTableCheck {
  /** A snapshot may follow the edit, but only by this long after it and after the submission. */
  private static final long MAX_SNAPSHOT_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final QueryWork work;
  private final CatalogService catalogService;

  /** The entries with which the query was analyzed, which may be long before its execution. */
  private final List<PinnedTable> pinnedTables;

  private @Nullable ClusterConfig comparedConfig;
  private List<TableConfig> movedTables = List.of();

  MovedTableCheck(QueryWork work, List<PinnedTable> pinnedTables, CatalogService catalogService) {
    this.work = work;
    this.catalogService = catalogService;
    this.pinnedTables = pinnedTables;
  }

  /** Must follow the arrival of each batch of the result, and of its end. Throws SQLSTATE 40001. */
  @SuppressWarnings("ReferenceEquality") // Each reload creates one instance, and equals is slow.
  void checkSnapshots(
      ClusterConfig config, boolean isResultComplete, CancellationToken cancellation) {
    if (config != comparedConfig) {
      comparedConfig = config;
      movedTables =
          pinnedTables.stream()
              .map(PinnedTable::table)
              .filter(table ->
                  !config.tables().contains(table) && !table.listMovedSources(config).isEmpty())
              .toList();
    }
    if (movedTables.isEmpty()) {
      return;
    }
    if (isResultComplete) {
      // The rows may have overtaken the report of a repeated statement's new snapshot.
      var _ = cancellation.await(work.stopReading(null));
    }
    Map<String, Long> snapshotNanosBySource = work.mapSnapshotNanos();
    long receivedNanos = work.getRequest().receivedNanos();
    for (TableConfig table : movedTables) {
      // The edit can precede the submission of a portal that was bound earlier.
      long editNanos = catalogService.findEditNanos(table).orElse(receivedNanos);
      long deadlineNanos =
          Math.max(editNanos, Math.min(receivedNanos, editNanos) + MAX_SNAPSHOT_DELAY_NANOS);
      if (table.listMovedSources(config).stream()
          .flatMap(each -> Stream.ofNullable(snapshotNanosBySource.get(each)))
          .anyMatch(snapshotNanos -> snapshotNanos - deadlineNanos > 0)) {
        throw table.createMoveFailure();
      }
    }
  }
}
