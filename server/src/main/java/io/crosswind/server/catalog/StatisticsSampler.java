package io.crosswind.server.catalog;

import com.google.common.collect.Maps;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.estimation.TokenBucket;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.source.PageSample;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.TableChanges;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the missing or stale statistics of one source's tables with those of a bounded page
 * sample. Confined to one thread. See journal/catalog-statistics.md.
 */
final class StatisticsSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatisticsSampler.class);

  /** Statistics are stale once this fraction of the rows, plus the count below, has changed. */
  private static final double STALE_FRACTION = 0.25;

  private static final double STALE_ROW_COUNT = 50;
  private static final int MIN_PAGE_COUNT = 200;

  /** A table that is mostly dead rows needs more pages to yield {@link #TARGET_ROW_COUNT} rows. */
  private static final int MAX_PAGE_COUNT = 2_000;

  private static final double TARGET_ROW_COUNT = 5_000;
  private static final int MAX_COLUMN_COUNT = 100;

  /** The share of one of the source's processes that samples may use, after a first burst. */
  private static final double BUDGET_FRACTION = 0.01;

  private static final double BURST_SECONDS = 10;

  /** How long finished samples may wait for others before they are published. */
  private static final double MAX_UPDATE_SECONDS = 5;

  /** Runs an action in one of the source's slots. */
  interface SourceAccess {
    <T> T readSchema(Function<SchemaReader, T> action);
  }

  private final SourceAccess source;
  private final DoubleSupplier clockSeconds;
  private final TokenBucket budgetSeconds = new TokenBucket(BURST_SECONDS);

  /** The last import for which no table was left to sample. */
  private @Nullable SourceSchema completedSchema;

  StatisticsSampler(SourceAccess source, DoubleSupplier clockSeconds) {
    this.source = source;
    this.clockSeconds = clockSeconds;
  }

  /**
   * Returns the successors of {@code samples}. Samples the largest tables first, and leaves those
   * that exceed the budget or are locked to the next call.
   */
  @SuppressWarnings("ReferenceEquality") // An equal import may follow changes of the counters.
  List<SampledStatistics> updateSamples(SourceSchema schema, List<SampledStatistics> samples) {
    double startSeconds = clockSeconds.getAsDouble();
    if (schema == completedSchema || !hasBudget(startSeconds)) {
      return samples;
    }
    Map<TableName, SourceTable> tables = Maps.uniqueIndex(schema.tables(), SourceTable::name);
    Map<TableName, SampledStatistics> updated = new HashMap<>();
    samples.forEach(sample -> updated.put(sample.changes().name(), sample));
    updated.keySet().retainAll(tables.keySet());
    boolean isComplete = true;
    for (TableChanges changes : source.readSchema(SchemaReader::listTableChanges)) {
      SourceTable table = tables.get(changes.name());
      SampledStatistics previous = updated.get(changes.name());
      if (table == null || (previous != null && isCurrent(previous, table, changes))) {
        continue;
      }
      // A sample shows that the source's statistics are stale for as long as it has no newer ones.
      boolean isStale =
          isStale(table, changes)
              || (previous != null
                  && previous.replacesStatistics()
                  && changes.analyzeTimeMillis() <= previous.changes().analyzeTimeMillis());
      if (!canSample(table, changes) || (!isStale && changes.analyzeTimeMillis() > 0)) {
        updated.remove(table.name());
      } else if (hasBudget(startSeconds)) {
        SampledStatistics sample = trySampleTable(table, changes, isStale);
        isComplete &= sample != null;
        updated.put(table.name(), sample == null ? previous : sample);
      } else {
        isComplete = false;
      }
    }
    completedSchema = isComplete ? schema : null;
    return schema.tables().stream()
        .flatMap(table -> Stream.ofNullable(updated.get(table.name())))
        .toList();
  }

  private boolean hasBudget(double startSeconds) {
    double nowSeconds = clockSeconds.getAsDouble();
    return budgetSeconds.refillTokens(nowSeconds, BUDGET_FRACTION) > 0
        && nowSeconds - startSeconds < MAX_UPDATE_SECONDS;
  }

  /** A sample must run no user-defined code, and cannot bound the reads of a foreign table. */
  private static boolean canSample(SourceTable table, TableChanges changes) {
    return changes.pageCount() > 0
        && !table.traits().isView()
        && !table.traits().readsForeignTable();
  }

  private static boolean isStale(SourceTable table, TableChanges changes) {
    return table.columnStatistics().isEmpty()
        || changes.recordedRowCount() < 0
        || isLargeChange((double) changes.changedRowCount(), changes.recordedRowCount())
        || differs(table.rowCount(), changes.recordedRowCount());
  }

  private static boolean isCurrent(
      SampledStatistics sample, SourceTable table, TableChanges changes) {
    TableChanges earlier = sample.changes();
    double resizedRowCount =
        sample.rowCount() * (double) changes.pageCount() / (double) earlier.pageCount();
    return sample.definitionHash() == table.definitionHash()
        && changes.indexCount() == earlier.indexCount()
        && changes.analyzeTimeMillis() <= earlier.analyzeTimeMillis()
        && (sample.replacesStatistics() || changes.recordedRowCount() == earlier.recordedRowCount())
        && !differs(resizedRowCount, sample.rowCount())
        && !isLargeChange(
            (double) Math.abs(changes.changedRowCount() - earlier.changedRowCount()),
            sample.rowCount());
  }

  private static boolean differs(double rowCount, double otherRowCount) {
    return isLargeChange(Math.abs(rowCount - otherRowCount), Math.min(rowCount, otherRowCount));
  }

  private static boolean isLargeChange(double changedRowCount, double rowCount) {
    return changedRowCount > STALE_FRACTION * rowCount + STALE_ROW_COUNT;
  }

  /** Returns null if another attempt may succeed. */
  private @Nullable SampledStatistics trySampleTable(
      SourceTable table, TableChanges changes, boolean isStale) {
    double startSeconds = clockSeconds.getAsDouble();
    try {
      return source.readSchema(reader -> sampleTable(reader, table, changes, isStale));
    } catch (QueryException failure) {
      LOGGER.debug("cannot sample {} at source {}", table.name(), table.source(), failure);
      budgetSeconds.spendTokens(Math.min(BURST_SECONDS, clockSeconds.getAsDouble() - startSeconds));
      return failure.getError().kind() == QueryError.Kind.PERMANENT
          ? keepStatistics(table, changes)
          : null;
    }
  }

  /**
   * Counts the rows of some pages first, which alone verifies a table whose counters were reset.
   */
  private SampledStatistics sampleTable(
      SchemaReader reader, SourceTable table, TableChanges changes, boolean isStale) {
    int seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    double pageCount = (double) changes.pageCount();
    PageSample counted =
        reader.samplePages(table.name(), List.of(), Math.min(1, MIN_PAGE_COUNT / pageCount), seed);
    budgetSeconds.spendTokens(counted.serverSeconds());
    if (!isStale && !differs(counted.estimateRowCount(), changes.recordedRowCount())) {
      return keepStatistics(table, changes);
    }
    double samplePageCount =
        Math.clamp(
            MIN_PAGE_COUNT * TARGET_ROW_COUNT / (double) Math.max(1, counted.rowCount()),
            MIN_PAGE_COUNT,
            MAX_PAGE_COUNT);
    PageSample sample =
        reader.samplePages(
            table.name(), selectColumns(table), Math.min(1, samplePageCount / pageCount), seed);
    budgetSeconds.spendTokens(sample.serverSeconds());
    Map<String, ColumnStatistics> statistics =
        sample.rowCount() == 0
            ? Map.of()
            : Map.copyOf(Maps.transformValues(sample.columns(), sample::estimateStatistics));
    return new SampledStatistics(
        changes, table.definitionHash(), true, sample.estimateRowCount(), statistics);
  }

  private static SampledStatistics keepStatistics(SourceTable table, TableChanges changes) {
    return new SampledStatistics(
        changes, table.definitionHash(), false, table.rowCount(), Map.of());
  }

  /** Indexed columns come first, because their statistics decide between lookups and scans. */
  private static List<Column> selectColumns(SourceTable table) {
    return table.columns().stream()
        .sorted(
            Comparator.comparing(column ->
                table.indexes().stream()
                    .noneMatch(index -> index.columns().contains(column.name()))))
        .limit(MAX_COLUMN_COUNT)
        .toList();
  }
}
