package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A guess, before planning, of the partitions that a query reads: those with a value that is one of
 * its constants or parameters. It only groups queries for admission, and never decides a plan.
 *
 * @param tables the query's tables that have several partitions
 * @param matchedSources for each of {@code tables}, the sources of the partitions that match
 */
record PartitionSelection(List<LogicalTable> tables, List<Set<String>> matchedSources) {
  static PartitionSelection create(QueryRequest request) {
    AnalyzedQuery query = request.query();
    List<LogicalTable> tables =
        query.tables().stream()
            .map(query.catalog().tables()::get)
            .filter(Objects::nonNull)
            .filter(table -> table.partitions().size() > 1)
            .toList();
    Set<@Nullable String> texts = tables.isEmpty() ? Set.of() : collectConstants(request);
    return new PartitionSelection(
        tables,
        tables.stream()
            .map(table ->
                table.partitions().stream()
                    .filter(partition -> partition.values().stream().anyMatch(texts::contains))
                    .map(partition -> partition.table().source())
                    .collect(Collectors.toSet()))
            .toList());
  }

  /** Returns a key that is equal for the queries of {@code shape} with the same selection. */
  long extendShape(long shape) {
    long key = shape;
    for (Set<String> sources : matchedSources) {
      key = 31 * key + sources.stream().sorted().toList().hashCode();
    }
    return key;
  }

  /** Returns whether {@code plan} reads all partitions of each table, or those that match. */
  boolean explainsPlan(Plan plan) {
    Set<String> readSources =
        plan.listServers().stream().map(Site.Server::source).collect(Collectors.toSet());
    for (int index = 0; index < tables.size(); index++) {
      Set<String> matched = matchedSources.get(index);
      boolean readsAll =
          tables.get(index).partitions().stream()
              .allMatch(partition -> readSources.contains(partition.table().source()));
      if (!readsAll && (matched.isEmpty() || !readSources.containsAll(matched))) {
        return false;
      }
    }
    return true;
  }

  private static Set<@Nullable String> collectConstants(QueryRequest request) {
    Set<@Nullable String> texts = new HashSet<>(request.parameterValues());
    try {
      var _ =
          Relations.containsScalar(
              request.query().relation(),
              node -> {
                if (node instanceof Scalar.Constant constant) {
                  texts.add(constant.text());
                }
                return false;
              });
    } catch (StackOverflowError _) {
      // Planning has a larger stack than this thread.
    }
    return texts;
  }
}
