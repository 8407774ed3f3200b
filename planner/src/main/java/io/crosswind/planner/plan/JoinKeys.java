package io.crosswind.planner.plan;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.schema.VectorType;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the comparisons by which Java indexes an input of a join. */
public final class JoinKeys {
  /** Each alternative has a hash table of its own. */
  static final int MAX_ALTERNATIVE_COUNT = 16;

  private JoinKeys() {}

  /** Returns a comparison of one expression of each input, with the left input's first. */
  public static Optional<Scalar.Comparison> orientComparison(
      Scalar conjunct, Set<Variable> leftVariables) {
    if (!(conjunct instanceof Scalar.Comparison(var comparator, var first, var second))
        || VectorType.of(first.type()) != VectorType.of(second.type())) {
      return Optional.empty();
    }
    return Stream.of(
            new Scalar.Comparison(comparator, first, second),
            new Scalar.Comparison(comparator.commute(), second, first))
        .filter(candidate -> {
          Set<Variable> left = Scalars.listVariables(candidate.left());
          Set<Variable> right = Scalars.listVariables(candidate.right());
          return !left.isEmpty()
              && !right.isEmpty()
              && leftVariables.containsAll(left)
              && Collections.disjoint(leftVariables, right);
        })
        .findFirst();
  }

  /**
   * For a join on a disjunction, returns the equalities of each operand. A matching pair satisfies
   * all those of some operand. Returns none if the join has an equality of its own, or if an
   * operand has none.
   */
  public static List<List<Scalar.Comparison>> listAlternatives(Relation.Join join) {
    Set<Variable> leftVariables = Set.copyOf(join.left().columns());
    List<Scalar> conjuncts = Scalars.listConjuncts(join.condition());
    if (conjuncts.stream()
        .flatMap(conjunct -> orientComparison(conjunct, leftVariables).stream())
        .map(Scalar.Comparison::comparator)
        .anyMatch(
            each -> each == Scalar.Comparator.EQUAL || each == Scalar.Comparator.NOT_DISTINCT)) {
      return List.of();
    }
    for (Scalar conjunct : conjuncts) {
      List<List<Scalar.Comparison>> alternatives =
          Scalars.listDisjuncts(conjunct).stream()
              .flatMap(operand -> Scalars.listDisjuncts(lowerArray(operand)).stream())
              .map(operand -> listEqualities(operand, leftVariables))
              .toList();
      if (alternatives.size() <= MAX_ALTERNATIVE_COUNT
          && alternatives.stream().noneMatch(List::isEmpty)) {
        return alternatives;
      }
    }
    return List.of();
  }

  private static Scalar lowerArray(Scalar operand) {
    return operand instanceof Scalar.ArrayComparison comparison
        ? JavaTemplates.lowerMembershipTest(comparison).orElse(operand)
        : operand;
  }

  /** A key is computed for every row, so it must not be one that another condition protects. */
  private static List<Scalar.Comparison> listEqualities(
      Scalar operand, Set<Variable> leftVariables) {
    List<Scalar> conjuncts = Scalars.listConjuncts(operand);
    return conjuncts.stream()
        .filter(
            each -> Scalars.canEvaluateEarly(each, /* allowsEarlyErrors= */ conjuncts.size() == 1))
        .flatMap(each -> orientComparison(each, leftVariables).stream())
        .filter(each -> each.comparator() == Scalar.Comparator.EQUAL)
        .toList();
  }
}
