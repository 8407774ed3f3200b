package io.crosswind.planner.rules;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Determinism;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.Volatility;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Turns a join on {@code key = ANY (array)} into an equijoin with the array's distinct elements. If
 * the join must yield the array's row once, the elements only reduce the other input.
 */
public record ArrayJoins(VariableAllocator allocator) {
  private static final Routine UNNEST =
      new Routine(
          Routine.Syntax.FUNCTION,
          "unnest",
          "unnest",
          List.of("anyarray"),
          Volatility.IMMUTABLE,
          true,
          false,
          true,
          null,
          null);

  static boolean isCandidate(Relation operator) {
    return operator instanceof Join join && findComparison(join).isPresent();
  }

  Relation expandArrays(Relation relation) {
    return Relations.rewrite(
        relation,
        operator ->
            operator instanceof Join join
                ? findComparison(join).map(comparison -> expandArray(join, comparison)).orElse(join)
                : operator);
  }

  /** Returns empty if the join already has an equality. */
  private static Optional<ArrayComparison> findComparison(Join join) {
    List<Scalar> conjuncts = Scalars.listConjuncts(join.condition());
    if (join.kind() == JoinKind.FULL
        || conjuncts.stream()
            .anyMatch(
                each -> each instanceof Comparison test && test.comparator() == Comparator.EQUAL)) {
      return Optional.empty();
    }
    for (Scalar conjunct : conjuncts) {
      if (isMembershipTest(conjunct)
          && conjunct instanceof ArrayComparison(var _, var _, var key, var array)
          && ((readsOnly(key, join.left()) && readsOnly(array, join.right()))
              || (readsOnly(key, join.right()) && readsOnly(array, join.left())))
          && !Relations.isDependent(join)) {
        return Optional.of((ArrayComparison) conjunct);
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code conjunct} is true exactly if its key equals an element of its array. */
  public static boolean isMembershipTest(Scalar conjunct) {
    return conjunct instanceof ArrayComparison(var comparator, boolean isAny, var key, var array)
        && comparator == Comparator.EQUAL
        && isAny
        && Types.isOrderedScalar(Types.getElementType(array.type()))
        && Types.hasSameEquality(key.type(), Types.getElementType(array.type()))
        && ProjectionMerger.isRepeatable(conjunct);
  }

  private static boolean readsOnly(Scalar scalar, Relation input) {
    Set<Variable> variables = Scalars.listVariables(scalar);
    return !variables.isEmpty() && input.columns().containsAll(variables);
  }

  private Relation expandArray(Join join, ArrayComparison comparison) {
    Variable element = allocator.createVariable(Types.getElementType(comparison.array().type()));
    Scalar equality = new Comparison(Comparator.EQUAL, comparison.left(), element);
    boolean isArrayOnLeft = readsOnly(comparison.array(), join.left());
    if (isArrayOnLeft && join.kind() != JoinKind.INNER) {
      return reduceRightInput(join, comparison.array(), element, equality);
    }
    Relation side = isArrayOnLeft ? join.left() : join.right();
    Relation expanded;
    if (join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI) {
      expanded = appendElements(side, comparison.array(), element);
    } else {
      Relation elements = appendElements(Values.SINGLE_ROW, comparison.array(), element);
      expanded =
          new Join(
              JoinKind.INNER,
              side,
              new Aggregate(elements, List.of(element), List.of(), List.of()),
              Constant.TRUE);
    }
    Scalar condition =
        Scalars.conjoin(
            Lists.transform(
                Scalars.listConjuncts(join.condition()),
                each -> each.equals(comparison) ? equality : each));
    return Relations.project(
        new Join(
            join.kind(),
            isArrayOnLeft ? expanded : join.left(),
            isArrayOnLeft ? join.right() : expanded,
            condition),
        join.columns());
  }

  private Relation reduceRightInput(Join join, Scalar array, Variable element, Scalar equality) {
    if (!CommonTables.isCheap(join.left()) || !Determinism.isDeterministic(join.left())) {
      return join;
    }
    Relation copy = Relations.copyWithNewVariables(join.left(), allocator);
    Map<Variable, Variable> renaming = new HashMap<>();
    join.left()
        .columns()
        .forEach(column -> renaming.put(column, copy.columns().get(renaming.size())));
    Relation elements = appendElements(copy, Scalars.substitute(array, renaming), element);
    return new Join(
        join.kind(),
        join.left(),
        new Join(JoinKind.SEMI, join.right(), elements, equality),
        join.condition());
  }

  public static Relation appendElements(Relation input, Scalar array, Variable element) {
    return Relations.extend(
        input, List.of(new Assignment(element, new Call(UNNEST, List.of(array), element.type()))));
  }
}
