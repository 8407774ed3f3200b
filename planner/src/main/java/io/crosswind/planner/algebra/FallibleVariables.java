package io.crosswind.planner.algebra;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the variables that a rule, the printer or PostgreSQL may replace with an expression that
 * can fail.
 */
public final class FallibleVariables {
  /** The aggregates whose partial results are merged without a final expression that can fail. */
  private static final Set<String> TOTAL_AGGREGATES = Set.of("count", "min", "max");

  private final Predicate<Scalar> canFail;
  private final Set<Variable> variables = new HashSet<>();
  private final Map<Integer, Relation> definitions = new HashMap<>();

  private FallibleVariables(Predicate<Scalar> canFail) {
    this.canFail = canFail;
  }

  /** Returns the variables whose computation within {@code relation} can fail. */
  public static Set<Variable> listVariables(Relation relation) {
    var finder = new FallibleVariables(Scalars::canFailOnRow);
    finder.collectVariables(relation);
    return finder.variables;
  }

  /** Returns the variables of {@code root} that may be read inside a barrier, as outer values. */
  public static Set<Variable> listLeakproofVariables(Relation root) {
    var finder = new FallibleVariables(value -> !Leakproofness.isLeakproof(value));
    finder.variables.addAll(Relations.listFreeVariables(root));
    Set<Variable> defined = new HashSet<>();
    Set<Integer> tableIds = new HashSet<>();
    Relations.visit(
        root,
        operator -> {
          defined.addAll(Relations.listDefinedVariables(operator));
          switch (operator) {
            case With with -> tableIds.add(with.tableId());
            case Relation.Recursion recursion -> tableIds.add(recursion.tableId());
            case CommonTableScan scan when !tableIds.contains(scan.tableId()) ->
                finder.variables.addAll(scan.columns());
            case Aggregate aggregate ->
                aggregate.calls().stream()
                    .filter(call -> !TOTAL_AGGREGATES.contains(call.routine().name()))
                    .forEach(call -> finder.variables.add(call.variable()));
            default -> {}
          }
        });
    finder.collectVariables(root);
    defined.removeAll(finder.variables);
    return defined;
  }

  private void collectVariables(Relation relation) {
    if (relation instanceof With with) {
      definitions.put(with.tableId(), with.definition());
    }
    Relations.listChildren(relation).forEach(this::collectVariables);
    switch (relation) {
      case Project project -> addColumns(project, Relations.listScalars(project));
      case Values values -> values.rows().forEach(row -> addColumns(values, row));
      case SetOperation operation ->
          operation.inputs().forEach(input -> addColumns(operation, input.columns()));
      case CommonTableScan scan when definitions.containsKey(scan.tableId()) ->
          addColumns(scan, requireNonNull(definitions.get(scan.tableId())).columns());
      default -> {}
    }
  }

  /** {@code values} has one element for each column of {@code operator}. */
  private void addColumns(Relation operator, List<? extends Scalar> values) {
    for (int index = 0; index < values.size(); index++) {
      Scalar value = values.get(index);
      if (canFail.test(value) || !Collections.disjoint(variables, Scalars.listVariables(value))) {
        variables.add(operator.columns().get(index));
      }
    }
  }
}
