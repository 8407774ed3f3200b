package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Properties and normal forms of the conditions of filters and joins. */
final class Conditions {
  private Conditions() {}

  /** Returns the conjuncts, after moving out of each OR the conjuncts that all its terms have. */
  static List<Scalar> listFactors(Scalar condition) {
    List<Scalar> factors = new ArrayList<>();
    for (Scalar conjunct : Scalars.listConjuncts(condition)) {
      if (conjunct instanceof Or or && !Scalars.isVolatile(or)) {
        factors.addAll(factorDisjunction(or));
      } else {
        factors.add(conjunct);
      }
    }
    return factors;
  }

  private static List<Scalar> factorDisjunction(Or or) {
    List<List<Scalar>> terms = or.operands().stream().map(Scalars::listConjuncts).toList();
    Set<Scalar> common = new LinkedHashSet<>(terms.getFirst());
    terms.forEach(common::retainAll);
    List<Scalar> remainders = new ArrayList<>();
    for (List<Scalar> term : terms) {
      remainders.add(
          Scalars.conjoin(term.stream().filter(each -> !common.contains(each)).toList()));
    }
    List<Scalar> factors = new ArrayList<>(common);
    if (!remainders.contains(Constant.TRUE)) {
      factors.add(createDisjunction(remainders));
    }
    return factors;
  }

  /** Returns the OR of {@code terms}, as an IN list if they equate one variable with constants. */
  static Scalar createDisjunction(Collection<Scalar> terms) {
    Set<Scalar> distinctTerms = new LinkedHashSet<>();
    terms.forEach(term -> distinctTerms.addAll(Scalars.listDisjuncts(term)));
    Set<Scalar> operands = new HashSet<>();
    Set<ValueType> types = new HashSet<>();
    List<Scalar> values = new ArrayList<>();
    for (Scalar term : distinctTerms) {
      if (term instanceof Comparison(var comparator, Variable operand, Constant value)
          && comparator == Comparator.EQUAL
          && Types.isOrderedScalar(value.type())) {
        operands.add(operand);
        types.add(value.type());
        values.add(value);
      }
    }
    if (values.size() < Math.max(2, distinctTerms.size())
        || operands.size() > 1
        || types.size() > 1) {
      return Scalars.disjoin(distinctTerms);
    }
    return new ArrayComparison(
        Comparator.EQUAL,
        true,
        operands.iterator().next(),
        new ArrayConstructor(values, Types.arrayOf(values.getFirst().type())));
  }

  /** Returns a condition that {@code or} implies and that does not read {@code otherColumns}. */
  static Optional<Scalar> findImpliedFilter(Or or, Set<Variable> otherColumns) {
    List<Scalar> terms = new ArrayList<>();
    for (Scalar term : or.operands()) {
      List<Scalar> conjuncts =
          Scalars.listConjuncts(term).stream()
              .filter(each -> isCopyable(each) && !readsAny(each, otherColumns))
              .toList();
      if (conjuncts.isEmpty()) {
        return Optional.empty();
      }
      terms.add(Scalars.conjoin(conjuncts));
    }
    return Optional.of(createDisjunction(terms));
  }

  /**
   * Returns whether {@code condition} may also be evaluated for rows that the query does not test.
   */
  static boolean isCopyable(Scalar condition) {
    return !Scalars.canFailOnRow(condition) && !Scalars.isVolatile(condition);
  }

  static boolean readsAny(Scalar scalar, Set<Variable> variables) {
    return !Collections.disjoint(variables, Scalars.listVariables(scalar));
  }

  static boolean isNeverTrue(Scalar condition) {
    return condition instanceof Constant && !condition.equals(Constant.TRUE);
  }

  static boolean isEqualityTest(Comparator comparator) {
    return comparator == Comparator.EQUAL
        || comparator == Comparator.NOT_EQUAL
        || comparator == Comparator.NOT_DISTINCT;
  }

  /** Returns whether {@code scalar} has one value for all the values that {@code isKey} equates. */
  static boolean respectsEquality(Scalar scalar, Predicate<Variable> isKey) {
    if (scalar instanceof Variable || scalar instanceof Subquery) {
      return Scalars.listVariables(scalar).stream()
          .allMatch(each -> !isKey.test(each) || Types.hasIdentityEquality(each.type()));
    }
    boolean comparesOperands =
        scalar instanceof Comparison
            || scalar instanceof ArrayComparison
            || scalar instanceof NullTest;
    return Scalars.listOperands(scalar).stream()
        .allMatch(operand ->
            (comparesOperands && operand instanceof Variable) || respectsEquality(operand, isKey));
  }

  /** Returns the equality as {@code side = other}, if one operand does not read each set. */
  static Optional<Comparison> orientEquality(
      Scalar condition, Set<Variable> sideColumns, Set<Variable> otherColumns) {
    if (!(condition instanceof Comparison(var comparator, var left, var right))
        || comparator != Comparator.EQUAL
        || !Types.hasSameEquality(left.type(), right.type())) {
      return Optional.empty();
    }
    return Stream.of(
            new Comparison(comparator, left, right),
            new Comparison(comparator, /* left= */ right, /* right= */ left))
        .filter(
            each -> !readsAny(each.left(), otherColumns) && !readsAny(each.right(), sideColumns))
        .findFirst();
  }
}
