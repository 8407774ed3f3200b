package io.crosswind.planner.dialect;

import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;

/**
 * Decides the form of a semi or anti join with an aggregate. If its condition is printed as the
 * aggregate's HAVING, PostgreSQL computes the aggregate once for each left row.
 */
final class AggregateSearch {
  private static final int MAX_ROWS_PER_KEY = 100;

  private AggregateSearch() {}

  /** Returns whether each left row would aggregate more than a few rows that an index finds. */
  static boolean repeatsAggregation(Join join, SqlTarget target) {
    if (!(Relations.skipRowwiseOperators(join.right()) instanceof Aggregate aggregate)
        || Relations.isDependent(join)) {
      return false;
    }
    return !aggregate.groupingSets().isEmpty()
        || Scalars.listConjuncts(join.condition()).stream()
            .filter(each ->
                each instanceof Comparison(var comparator, _, _) && comparator == Comparator.EQUAL)
            .flatMap(equality -> Scalars.listOperands(equality).stream())
            .filter(aggregate.keys()::contains)
            .noneMatch(key ->
                Relations.listScans(aggregate).stream()
                    .anyMatch(scan -> isSearchable(scan, key, target)));
  }

  private static boolean isSearchable(Scan scan, Scalar key, SqlTarget target) {
    int index = scan.columns().indexOf(key);
    return index >= 0
        && target.listTables(scan).stream()
            .allMatch(table -> hasSelectiveIndex(table, scan.columnNames().get(index)));
  }

  private static boolean hasSelectiveIndex(SourceTable table, String columnName) {
    ColumnStatistics statistics = table.columnStatistics().get(columnName);
    return table.indexes().stream().anyMatch(index -> index.columns().getFirst().equals(columnName))
        && (statistics == null
            || table.rowCount() <= MAX_ROWS_PER_KEY * statistics.distinctCount());
  }
}
