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
        changes.indexCount() <= table.indexes().size());
  }
}
