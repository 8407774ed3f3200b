package io.crosswind.server.sql.session;

import io.crosswind.planner.rules.Barriers;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.NamedRelation;
import io.crosswind.server.telemetry.ClusterStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Leaves the partitions of unreachable sources out of a query that has opted in. A table keeps all
 * its partitions if none is reachable, so that its query fails instead of reading it as empty.
 */
final class UnreachablePartitions {
  private UnreachablePartitions() {}

  /**
   * Returns the sources whose primary is unreachable, and whose partitions {@code query} can skip.
   * The caller must ask whether a replica can be read.
   */
  static List<String> findSources(AnalyzedQuery query, ClusterStatus status) {
    Set<String> reachableSources =
        status.servers().stream()
            .filter(ClusterStatus.ServerStatus::isReachable)
            .map(ClusterStatus.ServerStatus::source)
            .collect(Collectors.toSet());
    return query.tables().stream()
        .flatMap(name -> Stream.ofNullable(query.catalog().tables().get(name)))
        .map(table ->
            table.partitions().stream().map(partition -> partition.table().source()).toList())
        .filter(sources -> sources.stream().anyMatch(reachableSources::contains))
        .flatMap(List::stream)
        .filter(source ->
            status.servers().stream()
                .noneMatch(server -> server.name().equals(source) && server.isReachable()))
        .distinct()
        .sorted()
        .toList();
  }

  static AnalyzedQuery removePartitions(
      AnalyzedQuery query, List<String> sources, Predicate<NamedRelation> isBarrierView) {
    if (sources.isEmpty()) {
      return query;
    }
    Catalog catalog = query.catalog();
    Map<TableName, LogicalTable> tables = new LinkedHashMap<>(catalog.tables());
    // Without its partitions, such a table could make a granted view yield the rows that it hides.
    Set<TableName> hidingTables = Barriers.listNonMonotonicTables(query.relation());
    query.tables().stream()
        .filter(name ->
            !hidingTables.contains(name)
                || !isInsideBarrierView(name, query.relations(), isBarrierView))
        .forEach(
            name -> tables.computeIfPresent(name, (_, table) -> removePartitions(table, sources)));
    return query.withCatalog(catalog.withTables(tables));
  }

  private static LogicalTable removePartitions(LogicalTable table, List<String> sources) {
    List<LogicalTable.Partition> partitions =
        table.partitions().stream()
            .filter(partition -> !sources.contains(partition.table().source()))
            .toList();
    return partitions.isEmpty()
        ? table
        : new LogicalTable(
            table.name(),
            table.columns(),
            table.primaryKey(),
            table.partitionColumn(),
            partitions,
            table.copies());
  }

  private static boolean isInsideBarrierView(
      TableName table, List<NamedRelation> relations, Predicate<NamedRelation> isBarrierView) {
    return relations.stream()
        .anyMatch(each ->
            isBarrierView.test(each)
                ? each.dependsOn(table)
                : isInsideBarrierView(table, each.inputs(), isBarrierView));
  }
}
