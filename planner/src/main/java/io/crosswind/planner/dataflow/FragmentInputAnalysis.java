package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.cardinality.VariableStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds how a fragment's relation uses its inputs. */
public final class FragmentInputAnalysis {
  private FragmentInputAnalysis() {}

  /** Returns the inputs without whose rows {@code relation} has none. */
  public static Set<Integer> listRequiredInputs(Relation relation) {
    Set<Integer> required = new HashSet<>();
    switch (relation) {
      case Relation.Input input -> required.add(input.index());
      case Filter filter -> {
        required.addAll(listRequiredInputs(filter.input()));
        for (Scalar conjunct : Scalars.listConjuncts(filter.condition())) {
          if (conjunct instanceof ArrayComparison(var _, var isAny, var _, InputArray array)
              && isAny) {
            required.add(array.inputIndex());
          }
        }
      }
      case Join join when join.kind() != JoinKind.FULL -> {
        required.addAll(listRequiredInputs(join.left()));
        if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI) {
          required.addAll(listRequiredInputs(join.right()));
        }
      }
      case Aggregate aggregate
          when !aggregate.keys().isEmpty()
              && !aggregate.groupingSets().contains(List.<Variable>of()) ->
          required.addAll(listRequiredInputs(aggregate.input()));
      case SetOperation operation when operation.operator() != SetOperator.UNION_ALL ->
          required.addAll(listRequiredInputs(operation.inputs().getFirst()));
      case Project _, Window _, DistinctOn _, Sort _, Limit _ ->
          required.addAll(listRequiredInputs(Relations.listInputs(relation).getFirst()));
      default -> {}
    }
    return required;
  }

  /**
   * Returns, in order, the inputs without whose rows the aggregate without keys that ends {@code
   * relation} gets none.
   */
  public static List<Integer> listAggregatedInputs(Relation relation) {
    if (Relations.hasSubquery(relation)) {
      return List.of();
    }
    return switch (relation) {
      case Aggregate aggregate when aggregate.keys().isEmpty() ->
          listRequiredInputs(aggregate.input()).stream().sorted().toList();
      case Project _, Filter _, Sort _, Limit _ ->
          listAggregatedInputs(Relations.listInputs(relation).getFirst());
      default -> List.of();
    };
  }

  /** Returns the variables that an operator of {@code relation} reads, by name or by position. */
  static Set<Variable> listUsedVariables(Relation relation) {
    Set<Variable> used = new HashSet<>();
    Relations.visit(
        relation,
        operator -> {
          used.addAll(Relations.listUsedVariables(operator));
          if (operator instanceof SetOperation
              || operator instanceof Recursion
              || operator instanceof With) {
            Relations.listInputs(operator).forEach(input -> used.addAll(input.columns()));
          }
          Relations.listScalars(operator).stream()
              .flatMap(scalar -> Scalars.listSubqueries(scalar).stream())
              .forEach(subquery -> used.addAll(subquery.relation().columns()));
        });
    return used;
  }

  /**
   * Returns the sets of {@code columns} that correlated subtrees, or joins on a disjunction, search
   * by equality.
   */
  static List<List<Integer>> listLookupColumns(Relation relation, List<Variable> columns) {
    Set<List<Integer>> lookups = new LinkedHashSet<>();
    Relations.visit(
        relation,
        operator -> {
          if ((operator instanceof Filter || operator instanceof Join)
              && !Collections.disjoint(operator.columns(), columns)) {
            Scalar condition = Relations.listScalars(operator).getFirst();
            List<Integer> indexes = listEqualityColumns(condition, columns);
            if (indexes.isEmpty()) {
              Scalars.listConjuncts(condition)
                  .forEach(conjunct -> lookups.addAll(listDisjunctColumns(conjunct, columns)));
            } else if (!Relations.listFreeVariables(operator).isEmpty()) {
              lookups.add(indexes);
            }
          }
        });

    return List.copyOf(lookups);
  }

  /** Returns the lookup of each operand of an OR, if each has one, or that of {@code = ANY}. */
  private static List<List<Integer>> listDisjunctColumns(Scalar conjunct, List<Variable> columns) {
    if (conjunct instanceof ArrayComparison(var comparator, var isAny, var left, var array)
        && comparator == Comparator.EQUAL
        && isAny) {
      List<Integer> indexes = new ArrayList<>();
      addLookupColumn(left, array, columns, indexes);
      return indexes.isEmpty() ? List.of() : List.of(indexes);
    }
    List<List<Integer>> lookups =
        conjunct instanceof Scalar.Or(var operands)
            ? operands.stream().map(operand -> listEqualityColumns(operand, columns)).toList()
            : List.of();
    return lookups.stream().anyMatch(List::isEmpty) ? List.of() : lookups;
  }

  private static List<Integer> listEqualityColumns(Scalar condition, List<Variable> columns) {
    List<Integer> indexes = new ArrayList<>();
    for (Scalar conjunct : Scalars.listConjuncts(condition)) {
      if (conjunct instanceof Comparison(var comparator, var left, var right)
          && comparator == Comparator.EQUAL) {
        addLookupColumn(left, right, columns, indexes);
        addLookupColumn(right, left, columns, indexes);
      }
    }
    return indexes;
  }

  private static void addLookupColumn(
      Scalar operand, Scalar value, List<Variable> columns, List<Integer> indexes) {
    Set<Variable> variables = Scalars.listVariables(value);
    if (VariableStatistics.removeCasts(operand) instanceof Variable column
        && columns.contains(column)
        && !variables.isEmpty()
        && Collections.disjoint(variables, columns)) {
      indexes.add(columns.indexOf(column));
    }
  }
}
