package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable.Partition;
import io.crosswind.planner.schema.PartitionSummary;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableTraits;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Gives a query the {@code now()} of the one scan whose clock cannot be set. The planner refuses a
 * query that would still see two times.
 */
public final class SourceClock {
  private SourceClock() {}

  public static CatalogQuery replaceClockCalls(CatalogQuery query) {
    List<Scan> scans =
        Relations.listScans(query.relation()).stream()
            .filter(scan ->
                listPartitions(query, scan).stream()
                    .anyMatch(each -> each.table().traits().readsClock()))
            .toList();
    if (scans.size() != 1 || listPartitions(query, scans.getFirst()).size() != 1) {
      return query;
    }
    var clock =
        new ComputedColumns.Definition(
            scans.getFirst(),
            "pg_catalog.now()",
            /* canFail= */ false,
            /* isConstantPerGroup= */ true,
            /* isStrict= */ false);
    return ComputedColumns.moveToScans(
        query, scalar -> Optional.of(clock).filter(_ -> ClockBinder.isNowCall(scalar)));
  }

  /**
   * Refuses a query that combines several scans of tables with their source's clock, unless all
   * that remain in {@code normalized} are at one source.
   */
  public static void checkSources(Relation original, Relation normalized, Catalog catalog) {
    Predicate<Scan> readsClock =
        scan ->
            PartitionSummary.of(requireNonNull(catalog.tables().get(scan.table())))
                .traits()
                .stream()
                .anyMatch(TableTraits::readsClock);
    if (Relations.listScans(original).stream().filter(readsClock).count() < 2) {
      return;
    }
    Map<String, TableName> tablesBySource = new TreeMap<>();
    for (Scan scan : Relations.listScans(normalized)) {
      List<Partition> partitions = requireNonNull(catalog.tables().get(scan.table())).partitions();
      scan.partitionIndexes().stream()
          .map(index -> partitions.get(index).table())
          .filter(table -> table.traits().readsClock())
          .forEach(table -> tablesBySource.putIfAbsent(table.source(), scan.table()));
    }
    if (tablesBySource.size() > 1) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s each read their source's now() in a policy, function or view, so the query would see two times; read one source in each query, or move the condition to a row filter or view of Crosswind"
              .formatted(
                  tablesBySource.entrySet().stream()
                      .limit(2)
                      .map(each -> "%s at source \"%s\"".formatted(each.getValue(), each.getKey()))
                      .collect(Collectors.joining(" and "))));
    }
  }

  private static List<Partition> listPartitions(CatalogQuery query, Scan scan) {
    return requireNonNull(query.catalog().tables().get(scan.table())).partitions();
  }
}
