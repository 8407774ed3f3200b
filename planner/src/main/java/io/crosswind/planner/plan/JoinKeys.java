package io.crosswind.planner.plan;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.schema.VectorType;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the comparisons by which Java indexes an input of a join. */
public final class JoinKeys {
  /** Each alternative has a hash table of its own. */
  static final int MAX_ALTERNATIVE_COUNT = 16;

  /** An expression of one input, between expressions of the other. */
  public record Range(Scalar point, Scalar lower, @Nullable Scalar upper) {}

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

  /** Returns whether Java hashes {@code join} by a conjunct of its condition. */
  public static boolean hasEquality(Relation.Join join) {
    Set<Variable> leftVariables = Set.copyOf(join.left().columns());
    return Scalars.listConjuncts(join.condition()).stream()
        .flatMap(conjunct -> orientComparison(conjunct, leftVariables).stream())
        .map(Scalar.Comparison::comparator)
        .anyMatch(
            each -> each == Scalar.Comparator.EQUAL || each == Scalar.Comparator.NOT_DISTINCT);
  }

  /**
   * For a join on a disjunction, returns the equalities of each operand. A matching pair satisfies
   * all those of some operand. Returns none if the join has an equality of its own, or if an
   * operand has none.
   */
  public static List<List<Scalar.Comparison>> listAlternatives(Relation.Join join) {
    Set<Variable> leftVariables = Set.copyOf(join.left().columns());
    List<Scalar> conjuncts = Scalars.listConjuncts(join.condition());
    if (hasEquality(join)) {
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

  /** Prefers a point with both bounds. A join that can stop at its first match needs both. */
  public static Optional<Range> findRange(Relation.Join join) {
    Map<Scalar, Scalar> lowerBounds = new LinkedHashMap<>();
    Map<Scalar, Scalar> upperBounds = new LinkedHashMap<>();
    Set<Variable> leftVariables = Set.copyOf(join.left().columns());
    for (Scalar conjunct : Scalars.listConjuncts(join.condition())) {
      Scalar.Comparison comparison = orientComparison(conjunct, leftVariables).orElse(null);
      if (comparison != null
          && comparison.comparator() != Scalar.Comparator.NOT_EQUAL
          && !Scalars.needsGuard(comparison)
          && !VectorType.of(comparison.left().type()).isTextual()) {
        boolean isLess =
            comparison.comparator() == Scalar.Comparator.LESS
                || comparison.comparator() == Scalar.Comparator.LESS_OR_EQUAL;
        (isLess ? upperBounds : lowerBounds).put(comparison.left(), comparison.right());
        (isLess ? lowerBounds : upperBounds).put(comparison.right(), comparison.left());
      }
    }
    boolean returnsPairs =
        join.kind() != Relation.JoinKind.SEMI && join.kind() != Relation.JoinKind.ANTI;
    Scalar point =
        Stream.concat(
                lowerBounds.keySet().stream().filter(upperBounds::containsKey),
                lowerBounds.keySet().stream().filter(_ -> returnsPairs))
            .findFirst()
            .orElse(null);
    return Optional.ofNullable(point)
        .map(each ->
            new Range(each, Objects.requireNonNull(lowerBounds.get(each)), upperBounds.get(each)));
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
