package io.crosswind.planner.dataflow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableMapping;
import io.crosswind.planner.schema.TableName;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Replaces the guards of the tables below a barrier by a column for {@link ErrorFlags}. A source
 * could evaluate a guard for a hidden row that the user's own conditions have selected.
 */
public final class GuardFlags {
  private final Catalog catalog;
  private final Set<TableName> restrictedTables;

  /** The number of each table's first partition; the others follow. */
  private final Map<TableName, Integer> firstNumbers = new HashMap<>();

  private int errorCount;

  /** {@code analyzed} is a query before any rule. */
  public GuardFlags(Relation analyzed, Catalog originalCatalog) {
    restrictedTables = listRestrictedTables(analyzed);
    Map<TableName, LogicalTable> flaggedTables = new HashMap<>();
    for (TableName name : restrictedTables) {
      LogicalTable table = originalCatalog.tables().get(name);
      if (table != null
          && table.partitions().stream().anyMatch(each -> each.table().mapping().guard() != null)) {
        firstNumbers.put(name, errorCount + 1);
        flaggedTables.put(name, table.withGuardFlag(errorCount + 1));
        errorCount += table.partitions().size();
      }
    }
    if (flaggedTables.isEmpty()) {
      catalog = originalCatalog;
    } else {
      originalCatalog.tables().forEach(flaggedTables::putIfAbsent);
      catalog = originalCatalog.withTables(flaggedTables);
    }
  }

  /** Returns the tables below an {@code OFFSET} without a count, other than a WITH query's own. */
  public static Set<TableName> listRestrictedTables(Relation analyzed) {
    Set<Relation> withBarriers = Sets.newIdentityHashSet();
    Set<TableName> tables = new LinkedHashSet<>();
    Relations.visit(
        analyzed,
        operator -> {
          if (operator instanceof Relation.With with
              && with.definition() instanceof Limit barrier
              && barrier.isBarrier()) {
            withBarriers.add(barrier);
          } else if (operator instanceof Limit limit
              && limit.count().equals(Limit.NO_COUNT)
              && !withBarriers.contains(limit)) {
            Relations.listScans(limit).forEach(scan -> tables.add(scan.table()));
          }
        });
    return tables;
  }

  /** Returns the catalog in which those tables have {@link TableMapping#GUARD_FLAG}. */
  public Catalog getCatalog() {
    return catalog;
  }

  /**
   * Throws SQLSTATE 42703 if the normalized {@code query} reads a column that a partition below a
   * barrier has lost. The source would raise that error only if some row, hidden or not, matches.
   */
  public void checkLostColumns(Relation query) {
    for (Scan scan : Relations.listScans(query)) {
      if (restrictedTables.contains(scan.table())) {
        LogicalTable table = requireNonNull(catalog.tables().get(scan.table()));
        scan.partitionIndexes()
            .forEach(index -> checkPartitionColumns(scan, table.partitions().get(index).table()));
      }
    }
  }

  int getErrorCount() {
    return errorCount;
  }

  /** Returns the errors that the flag of {@code scan} can stand for, by their numbers. */
  SortedMap<Integer, QueryError> mapErrors(Scan scan) {
    SortedMap<Integer, QueryError> errors = new TreeMap<>();
    Integer firstNumber = firstNumbers.get(scan.table());
    if (firstNumber == null) {
      return errors;
    }
    for (int index : scan.partitionIndexes()) {
      SourceTable table =
          requireNonNull(catalog.tables().get(scan.table())).partitions().get(index).table();
      TableMapping.Guard guard = table.mapping().guard();
      if (guard != null) {
        errors.put(
            firstNumber + index,
            nameSource(table, TableMapping.Guard.createError(guard.message())));
      }
    }
    return errors;
  }

  static Scan addColumn(Scan scan, Variable flag) {
    return scan.withColumns(
        Stream.concat(scan.columnNames().stream(), Stream.of(TableMapping.GUARD_FLAG.name()))
            .toList(),
        Stream.concat(scan.columns().stream(), Stream.of(flag)).toList());
  }

  private static void checkPartitionColumns(Scan scan, SourceTable table) {
    for (String name : scan.columnNames()) {
      TableMapping.Origin origin = table.mapping().origins().get(name);
      if (origin != null && origin.lossMessage() != null) {
        throw new QueryException(
            nameSource(table, QueryError.of(SqlState.UNDEFINED_COLUMN, origin.lossMessage())));
      }
    }
  }

  private static QueryError nameSource(SourceTable table, QueryError error) {
    return error.withMessage("source \"%s\": %s".formatted(table.source(), error.message()));
  }
}
