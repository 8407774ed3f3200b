package io.crosswind.planner.locality;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.rules.ArrayJoins;
import io.crosswind.planner.transfer.JoinGraph;
import io.crosswind.planner.transfer.KeyFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Turns a compared value that has a subquery into a column of a join's input, so that it can supply
 * keys like any other.
 *
 * @param allowsEarlyErrors whether a correlated value may be computed for rows that the query might
 *     never compare
 */
record SubqueryValues(VariableAllocator allocator, boolean allowsEarlyErrors) {
  /**
   * Returns {@code input} filtered by a join with the value in {@code conjunct}, or empty unless
   * one value serves all its rows.
   */
  Optional<Relation> joinValue(Relation input, Scalar conjunct) {
    if (conjunct instanceof ArrayComparison(var comparator, var isAny, var key, var array)
        && !Scalars.hasSubquery(key)
        && isInvariant(array, input)
        && ArrayJoins.isMembershipTest(
            new ArrayComparison(comparator, isAny, key, new Constant(null, array.type())))) {
      Variable element = allocator.createVariable(Types.getElementType(array.type()));
      return Optional.of(
          new Join(
              JoinKind.SEMI,
              input,
              ArrayJoins.appendElements(Values.SINGLE_ROW, array, element),
              new Comparison(Comparator.EQUAL, key, element)));
    }
    return orientComparison(conjunct)
        .filter(comparison -> isInvariant(comparison.right(), input))
        .map(comparison -> {
          Assignment value = createAssignment(comparison.right());
          return new Join(
              JoinKind.INNER,
              input,
              new Project(Values.SINGLE_ROW, List.of(value), false),
              new Comparison(comparison.comparator(), comparison.left(), value.variable()));
        });
  }

  /** Computes one such operand of a join's equality in the input that has its variables. */
  Optional<Relation> extractJoinKey(Relation operator) {
    Join join =
        switch (operator) {
          case Filter(Join input, var _) when JoinGraph.isReorderable(input) -> input;
          case Join own when own.kind() == JoinKind.LEFT && !Relations.isDependent(own) -> own;
          default -> null;
        };
    if (join == null || !allowsEarlyErrors) {
      return Optional.empty();
    }
    List<Relation> members =
        operator instanceof Filter
            ? JoinGraph.ofInnerJoins(join, _ -> false).members()
            : List.of(join.left());
    List<Scalar> conjuncts = Scalars.listConjuncts(Relations.listScalars(operator).getFirst());
    for (Scalar conjunct : conjuncts) {
      Comparison equality =
          orientComparison(conjunct)
              .filter(each -> each.comparator() == Comparator.EQUAL)
              .orElse(null);
      if (equality == null) {
        continue;
      }
      for (Relation member : members) {
        Set<Variable> variables = Scalars.listVariables(equality.right());
        if (!variables.isEmpty()
            && member.columns().containsAll(variables)
            && KeyFilter.isExpressionOf(equality.left(), join.columns())
            && Collections.disjoint(Scalars.listVariables(equality.left()), member.columns())) {
          List<Scalar> others = conjuncts.stream().filter(each -> !each.equals(conjunct)).toList();
          return Optional.of(
              operator instanceof Filter
                  ? Relations.filter(
                      addKey(join, member, equality, Scalars.listConjuncts(join.condition())),
                      others)
                  : addKey(join, member, equality, others));
        }
      }
    }
    return Optional.empty();
  }

  private Join addKey(
      Join join, Relation member, Comparison equality, List<Scalar> otherConjuncts) {
    Assignment key = createAssignment(equality.right());
    Relation extended = Relations.extend(member, List.of(key));
    List<Scalar> conjuncts = new ArrayList<>(otherConjuncts);
    conjuncts.add(new Comparison(Comparator.EQUAL, equality.left(), key.variable()));
    return new Join(
        join.kind(),
        Relations.replace(join.left(), member, extended),
        Relations.replace(join.right(), member, extended),
        Scalars.conjoin(conjuncts));
  }

  private Assignment createAssignment(Scalar value) {
    return new Assignment(allocator.createVariable(value.type()), value);
  }

  /** Returns the comparison with its one movable operand on the right. */
  @SuppressWarnings("ArgumentSelectionDefectChecker")
  private static Optional<Comparison> orientComparison(Scalar conjunct) {
    return conjunct instanceof Comparison(var comparator, var left, var right)
        ? Stream.of(
                new Comparison(comparator, left, right),
                new Comparison(comparator.commute(), right, left))
            .filter(each -> !Scalars.hasSubquery(each.left()) && isMovable(each.right()))
            .findFirst()
        : Optional.empty();
  }

  private boolean isInvariant(Scalar value, Relation input) {
    Set<Variable> variables = Scalars.listVariables(value);
    return isMovable(value)
        && (variables.isEmpty()
            || (allowsEarlyErrors && Collections.disjoint(variables, input.columns())));
  }

  private static boolean isMovable(Scalar value) {
    return Scalars.hasSubquery(value)
        && !Scalars.isVolatile(value)
        && Types.isTransportable(value.type());
  }
}
