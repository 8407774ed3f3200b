package io.crosswind.planner.transfer;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.FallibleVariables;
import io.crosswind.planner.algebra.Leakproofness;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** States which key filters may pass each operator but a join, for which see {@link JoinGraph}. */
public final class KeyFilterPushdown {
  private KeyFilterPushdown() {}

  /** Returns the filters on the input at {@code inputIndex} that {@code filters} allow. */
  public static List<KeyFilter> pushFilters(
      Relation operator, int inputIndex, List<KeyFilter> allFilters) {
    if (allFilters.isEmpty()) {
      return allFilters;
    }
    List<KeyFilter> filters =
        allFilters.stream()
            .filter(each -> !each.isInsideBarrier() || addsNoRow(operator, inputIndex))
            .toList();
    return switch (operator) {
      case Filter _, Sort _ -> filters;
      case With _ -> inputIndex == 1 ? filters : List.of();
      // A value may read an outer query's variables, which the input does not have.
      case Project project ->
          substituteTargets(filters, listPassableValues(project)).stream()
              .filter(filter -> project.input().columns().containsAll(filter.listTargetVariables()))
              .toList();
      case Aggregate _, Window _, DistinctOn _ ->
          keepGroupFilters(filters, listGroupKeys(operator));
      case Limit limit when limit.isBarrier() -> passBarrier(limit, filters);
      case SetOperation operation ->
          substituteTargets(
              operation.operator() == SetOperator.UNION_ALL
                  ? filters
                  : keepGroupFilters(filters, operation.columns()),
              mapByPosition(operation.columns(), operation.inputs().get(inputIndex).columns()));
      case Join join -> JoinGraph.ofPair(join).listDirectFilters(inputIndex, filters);
      case Limit _, Recursion _, Scan _, Values _, TableFunction _ -> List.of();
      case CommonTableScan _, Relation.Input _ -> List.of();
    };
  }

  /** The keys are computed outside, so only their type matters. */
  private static List<KeyFilter> passBarrier(Limit barrier, List<KeyFilter> filters) {
    Set<Variable> fallibleVariables = FallibleVariables.listVariables(barrier);
    return filters.stream()
        .filter(each ->
            Leakproofness.isLeakproof(
                new Comparison(
                    each.comparator(), each.target(), new Variable(-1, each.key().type()))))
        .filter(each -> Collections.disjoint(fallibleVariables, each.listTargetVariables()))
        .map(KeyFilter::enterBarrier)
        .toList();
  }

  /**
   * Returns whether a filter on one input only removes rows of {@code operator}. A plan may filter
   * just some branches of a union, which leaves partial groups.
   */
  private static boolean addsNoRow(Relation operator, int inputIndex) {
    return Relations.isMonotonic(operator, inputIndex)
        || (!listGroupKeys(operator).isEmpty()
            && !Relations.contains(operator, SetOperation.class::isInstance));
  }

  /** Returns the columns such that an operator treats rows that differ in one of them apart. */
  public static List<Variable> listGroupKeys(Relation operator) {
    return switch (operator) {
      case Aggregate aggregate ->
          aggregate.keys().stream()
              .filter(key -> aggregate.groupingSets().stream().allMatch(set -> set.contains(key)))
              .toList();
      case Window window -> window.partitionKeys();
      case DistinctOn distinct -> distinct.keys();
      default -> List.of();
    };
  }

  public static Map<Variable, Scalar> mapByPosition(
      List<Variable> variables, List<? extends Scalar> values) {
    Map<Variable, Scalar> mapping = new HashMap<>();
    for (int index = 0; index < variables.size(); index++) {
      mapping.put(variables.get(index), values.get(index));
    }
    return mapping;
  }

  /** Returns the assignments that can be evaluated again below the projection. */
  public static Map<Variable, Scalar> listPassableValues(Project project) {
    Map<Variable, Scalar> values = new HashMap<>();
    for (Assignment assignment : project.assignments()) {
      Scalar value = assignment.value();
      if (value instanceof Variable
          || !(Scalars.isVolatile(value)
              || Scalars.hasSubquery(value)
              || Scalars.returnsSet(value))) {
        values.put(assignment.variable(), value);
      }
    }
    return values;
  }

  private static List<KeyFilter> substituteTargets(
      List<KeyFilter> filters, Map<Variable, Scalar> values) {
    return filters.stream()
        .filter(filter -> values.keySet().containsAll(filter.listTargetVariables()))
        .map(filter -> filter.withTarget(Scalars.substitute(filter.target(), values)))
        .filter(filter -> !filter.listTargetVariables().isEmpty())
        .toList();
  }

  /** Keeps the filters that pass or remove whole groups of rows with equal {@code keys}. */
  private static List<KeyFilter> keepGroupFilters(List<KeyFilter> filters, List<Variable> keys) {
    return filters.stream()
        .filter(filter ->
            filter.listTargetVariables().stream()
                .allMatch(variable ->
                    keys.contains(variable)
                        && (filter.target().equals(variable)
                            || Types.hasIdentityEquality(variable.type()))))
        .toList();
  }
}
