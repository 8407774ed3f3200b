package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.transfer.JoinGraph;
import io.crosswind.planner.transfer.KeyFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the earlier datasets that also have a key's values. They have more of them, but a filter by
 * them need not wait for the joins in between.
 */
final class KeyLineage {
  /**
   * For a column, the columns below a join, projection or set operation that have all its values.
   */
  private final Map<Variable, Set<Variable>> supersets = new HashMap<>();

  void recordJoin(JoinKind kind, Dataset left, Dataset right, List<Scalar> conditions) {
    for (KeyFilter equality : KeyFilter.deriveFilters(conditions, left.columns(), right, false)) {
      if (equality.isEquality()
          && equality.target() instanceof Variable leftKey
          && equality.key() instanceof Variable rightKey
          && JoinGraph.isTransitiveEquality(new Comparison(Comparator.EQUAL, leftKey, rightKey))) {
        if (kind == JoinKind.INNER || kind == JoinKind.SEMI) {
          supersets.computeIfAbsent(leftKey, _ -> new LinkedHashSet<>()).add(rightKey);
        }
        if (kind == JoinKind.INNER || kind == JoinKind.LEFT) {
          supersets.computeIfAbsent(rightKey, _ -> new LinkedHashSet<>()).add(leftKey);
        }
      }
    }
  }

  /**
   * Returns the filters by the origins of {@code source} that pass every row that {@code filter}
   * does.
   */
  Stream<KeyFilter> listEarlierFilters(KeyFilter filter, Dataset source) {
    if (filter.keepsNulls()) {
      return Stream.empty();
    }
    List<Scalar> keys = new ArrayList<>(List.of(filter.key()));
    for (int index = 0; index < keys.size(); index++) {
      if (keys.get(index) instanceof Variable variable) {
        supersets.getOrDefault(variable, Set.of()).stream()
            .filter(each -> !keys.contains(each))
            .forEach(keys::add);
      }
    }
    List<Scalar> conditions =
        keys.stream()
            .<Scalar>map(key -> new Comparison(filter.comparator(), filter.target(), key))
            .toList();
    List<Variable> targetColumns = List.copyOf(filter.listTargetVariables());
    return source.getProperties().origins().stream()
        .flatMap(origin ->
            KeyFilter.deriveFilters(conditions, targetColumns, origin, false).stream().limit(1));
  }

  /** {@code input} is either input of an INTERSECT, or the left one of an EXCEPT. */
  void recordSubset(SetOperation operation, Relation input) {
    for (int index = 0; index < operation.columns().size(); index++) {
      Variable column = operation.columns().get(index);
      Variable original = input.columns().get(index);
      if (column.type().equals(original.type()) && Types.hasIdentityEquality(column.type())) {
        supersets.computeIfAbsent(column, _ -> new LinkedHashSet<>()).add(original);
      }
    }
  }

  void recordProjection(Project project) {
    for (Assignment assignment : project.assignments()) {
      if (assignment.value() instanceof Variable original
          && !original.equals(assignment.variable())) {
        supersets.computeIfAbsent(assignment.variable(), _ -> new LinkedHashSet<>()).add(original);
      }
    }
  }
}
