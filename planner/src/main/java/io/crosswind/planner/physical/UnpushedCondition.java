package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.schema.TableName;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A condition on one table that {@code sources} cannot evaluate, so that they return the rows that
 * it rejects.
 *
 * @param routineNames its functions and operators
 */
public record UnpushedCondition(
    TableName table,
    List<String> columnNames,
    List<String> routineNames,
    List<String> sources,
    String reason) {
  /** Omits the conditions with subqueries, which may read other sources. */
  public static List<UnpushedCondition> listConditions(LogicalQuery query) {
    Set<UnpushedCondition> conditions = new LinkedHashSet<>();
    Relations.visit(
        query.root,
        relation -> {
          if (relation instanceof Relation.Filter filter
              && Relations.skipRowwiseOperators(filter) instanceof Relation.Scan scan) {
            for (Scalar conjunct : Scalars.listConjuncts(filter.condition())) {
              if (!Scalars.hasSubquery(conjunct)) {
                conditions.addAll(describeConjunct(query, scan, conjunct));
              }
            }
          }
        });
    return List.copyOf(conditions);
  }

  private static List<UnpushedCondition> describeConjunct(
      LogicalQuery query, Relation.Scan scan, Scalar conjunct) {
    Map<String, List<String>> sourcesByReason =
        query.locator.findLocation(scan).stream()
            .flatMap(location -> location.sources().stream())
            .distinct()
            .filter(source -> !query.dialect.canEvaluate(conjunct, source))
            .collect(
                Collectors.groupingBy(
                    source -> query.dialect.describeObstacle(conjunct, source),
                    TreeMap::new,
                    Collectors.toList()));
    List<String> columnNames =
        Scalars.listVariables(conjunct).stream()
            .filter(scan.columns()::contains)
            .map(column -> scan.columnNames().get(scan.columns().indexOf(column)))
            .toList();
    Set<String> routineNames = new TreeSet<>();
    Scalars.visit(
        conjunct,
        node -> Scalars.listRoutines(node).forEach(routine -> routineNames.add(routine.name())));
    routineNames.remove("");
    return sourcesByReason.entrySet().stream()
        .map(entry ->
            new UnpushedCondition(
                scan.table(),
                columnNames,
                List.copyOf(routineNames),
                entry.getValue(),
                entry.getKey()))
        .toList();
  }
}
