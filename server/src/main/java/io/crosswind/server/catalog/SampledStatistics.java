package io.crosswind.server.catalog;

import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.server.source.TableChanges;
import java.util.HashMap;
import java.util.Map;

/**
 * What a sample showed about one table.
 *
 * @param changes as of the sample
 * @param replacesStatistics false if the sample confirmed the source's statistics, or failed
 */
public record SampledStatistics(
    TableChanges changes,
    long definitionHash,
    boolean replacesStatistics,
    double rowCount,
    Map<String, ColumnStatistics> columnStatistics) {
  /** Statistics that are off by less than this leave the source's own plans good enough. */
  private static final double MISLEADING_FACTOR = 2;

  /** Returns {@code table} with these statistics, scaled to its present size. */
  SourceTable applyTo(SourceTable table) {
    if (!replacesStatistics || table.definitionHash() != definitionHash) {
      return table;
    }
    Map<String, ColumnStatistics> merged = new HashMap<>(table.columnStatistics());
    merged.putAll(columnStatistics);
    return table.withSampledStatistics(
        Math.rint(rowCount * (double) table.pageCount() / (double) changes.pageCount()),
        merged,
        misleadsSource(table) && changes.indexCount() <= table.indexes().size());
  }

  /** A source plans a partitioned table with the statistics of its partitions. */
  private boolean misleadsSource(SourceTable table) {
    double recordedRowCount = changes.recordedRowCount();
    return table.columnStatistics().isEmpty()
        || (table.traits().isPartitioned()
            ? MISLEADING_FACTOR * (double) changes.changedRowCount() > rowCount
            : Math.max(rowCount, recordedRowCount)
                > MISLEADING_FACTOR * Math.min(rowCount, recordedRowCount));
  }
}
