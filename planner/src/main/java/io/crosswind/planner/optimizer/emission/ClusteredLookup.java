package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.optimizer.step.TableModel;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.Query.Select;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A key filter on an integer column in whose order a large table is stored.
 *
 * <p>PostgreSQL prices each key of an array as a random read, so for millions of adjacent keys it
 * scans the whole table. From {@code minKeyCount} keys on, this filter reads the index range
 * between the smallest and the largest key instead. The rows are unchanged, because every key lies
 * in that range. The source folds the CASE when it plans, so the SQL does not depend on an
 * estimate.
 */
record ClusteredLookup(long minKeyCount) {
  /** 1 GiB. A scan of a smaller table takes about as long as the upload of the keys. */
  private static final long MIN_PAGE_COUNT = 131_072;

  /** At this ratio, a range over the whole table takes about as long as a read for each key. */
  private static final int PAGES_PER_KEY = 20;

  private static final double MIN_CORRELATION = 0.99;

  /** Earlier versions compare each row with every element of an array. */
  private static final int MIN_MAJOR_VERSION = 14;

  private static final int RANDOM_PLAN_MIN_KEY_COUNT = 3;
  private static final Set<String> KEY_TYPES = Set.of("integer", "bigint");

  static Optional<ClusteredLookup> findLookup(QueryContext context, Step step, KeyFilter filter) {
    TableModel model = step.vertex().largestTable();
    if (model == null
        || !(filter.operand() instanceof Column column)
        || !(context.isRandom()
            ? (step.key() ^ context.request.options().randomPlanSeed()) % 2 == 0
            : isLargeAndClustered(model.table, column))
        || !isOnlyTableFilter(step, filter)
        || !isHashable(context, step, filter)) {
      return Optional.empty();
    }
    return Optional.of(
        new ClusteredLookup(
            context.isRandom()
                ? RANDOM_PLAN_MIN_KEY_COUNT
                : model.table.pageCount() / PAGES_PER_KEY));
  }

  /** Adding 0 keeps the array out of the index condition. */
  Expression createCondition(Expression column, String arraySql) {
    String keysSql = "FROM (SELECT unnest(%s)) AS keys (k)".formatted(arraySql);
    return Template.format(
        ("CASE WHEN cardinality(%1$s) < %2$s THEN ? = ANY (%1$s) ELSE ? + 0 = ANY (%1$s)"
                + " AND ? BETWEEN (SELECT min(k) %3$s) AND (SELECT max(k) %3$s) END")
            .formatted(arraySql, minKeyCount, keysSql),
        column,
        column,
        column);
  }

  private static boolean isLargeAndClustered(SourceTable table, Column column) {
    ColumnStatistics statistics = table.columnStatistics().get(column.name());
    return table.pageCount() >= MIN_PAGE_COUNT
        && table.isHeap()
        && statistics != null
        && Math.abs(statistics.correlation()) >= MIN_CORRELATION
        && table.indexes().stream()
            .anyMatch(index -> index.columns().getFirst().equals(column.name()));
  }

  /** PostgreSQL cannot estimate the range, which would mislead it in a join. */
  private static boolean isOnlyTableFilter(Step step, KeyFilter filter) {
    if (!(step.getFragment().body() instanceof Select select)) {
      return false;
    }
    List<FromEntry> entries = Expressions.listEntries(select);
    return select.where().contains(filter)
        && entries.size() == 1
        && entries.getFirst().relation() instanceof FromEntry.Table;
  }

  private static boolean isHashable(QueryContext context, Step step, KeyFilter filter) {
    return KeySplitting.comparesBytes(context, filter)
        && KEY_TYPES.contains(context.listKeySources().get(filter.keySourceId()).type())
        && step.getFragment().sources().stream()
            .map(context.request.catalog().sources()::get)
            .allMatch(profile -> profile != null && profile.majorVersion() >= MIN_MAJOR_VERSION);
  }
}
