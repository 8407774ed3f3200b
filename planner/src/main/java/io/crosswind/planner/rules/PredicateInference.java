package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Copies conditions on one variable to the variables that a join equates with it. */
final class PredicateInference {
  private final boolean isEnabled;
  private final boolean copiesCorrelations;
  private final IdentityHashMap<Relation, List<Scalar>> knownByRelation = new IdentityHashMap<>();

  /** {@code copiesCorrelations} allows conditions that read a variable of an outer query. */
  PredicateInference(boolean isEnabled, boolean copiesCorrelations) {
    this.isEnabled = isEnabled;
    this.copiesCorrelations = copiesCorrelations;
  }

  boolean isEnabled() {
    return isEnabled;
  }

  /**
   * Returns new conditions that hold for the rows of {@code join} that matched.
   *
   * @param premises conditions that those rows satisfy or that discard them later
   * @param columns the columns of both inputs
   */
  List<Scalar> deriveConditions(Join join, List<Scalar> premises, Set<Variable> columns) {
    if (!isEnabled) {
      return List.of();
    }
    List<Scalar> known = new ArrayList<>(premises);
    known.addAll(listKnownConditions(join.left()));
    known.addAll(listKnownConditions(join.right()));
    Map<Variable, Set<Variable>> classes = new HashMap<>();
    List<Scalar> restrictions = new ArrayList<>();
    for (Scalar condition : known) {
      if (condition instanceof Comparison(var comparator, Variable left, Variable right)
          && columns.contains(left)
          && columns.contains(right)) {
        if (comparator == Comparator.EQUAL && Types.hasSameEquality(left.type(), right.type())) {
          mergeClasses(classes, left, right);
        }
      } else if (isRestriction(condition)) {
        restrictions.add(condition);
      }
    }
    if (classes.isEmpty() || restrictions.isEmpty()) {
      return List.of();
    }
    Set<Scalar> seen = new HashSet<>(restrictions);
    Set<Scalar> covered = new HashSet<>();
    List<Scalar> derived = new ArrayList<>();
    for (Scalar restriction : restrictions) {
      if (covered.contains(restriction)) {
        continue;
      }
      for (Scalar copy : copyRestriction(restriction, classes, columns)) {
        covered.add(copy);
        if (seen.add(copy)) {
          derived.add(copy);
        }
      }
    }
    return derived;
  }

  private static void mergeClasses(
      Map<Variable, Set<Variable>> classes, Variable left, Variable right) {
    Set<Variable> first = classes.computeIfAbsent(left, _ -> new LinkedHashSet<>(List.of(left)));
    if (!first.contains(right)) {
      for (Variable member : classes.getOrDefault(right, Set.of(right))) {
        first.add(member);
        classes.put(member, first);
      }
    }
  }

  /** Tests that remove few rows are not worth a copy. */
  private static boolean isRestriction(Scalar condition) {
    return !(condition instanceof NullTest)
        && !(condition instanceof Comparison test && test.comparator() == Comparator.NOT_EQUAL)
        && Conditions.isCopyable(condition);
  }

  private List<Scalar> copyRestriction(
      Scalar restriction, Map<Variable, Set<Variable>> classes, Set<Variable> columns) {
    Set<Variable> variables = Scalars.listVariables(restriction);
    if (copiesCorrelations) {
      variables.retainAll(columns);
    }
    if (variables.size() != 1) {
      return List.of();
    }
    Variable variable = variables.iterator().next();
    boolean isOnlyCompared = isOnlyCompared(restriction, variable);
    return classes.getOrDefault(variable, Set.of()).stream()
        .filter(member -> isOnlyCompared || areInterchangeable(variable.type(), member.type()))
        .map(member -> Scalars.substitute(restriction, Map.of(variable, member)))
        .toList();
  }

  private static boolean isOnlyCompared(Scalar scalar, Variable variable) {
    List<Scalar> operands = Scalars.listOperands(scalar);
    return switch (scalar) {
      case And _, Or _ -> operands.stream().allMatch(operand -> isOnlyCompared(operand, variable));
      case Comparison _ ->
          operands.stream()
              .allMatch(
                  each -> each.equals(variable) || !Conditions.readsAny(each, Set.of(variable)));
      case ArrayComparison test ->
          test.left().equals(variable) && !Conditions.readsAny(test.array(), Set.of(variable));
      default -> !Conditions.readsAny(scalar, Set.of(variable));
    };
  }

  private static boolean areInterchangeable(ValueType first, ValueType second) {
    return Types.hasSameBase(first, second)
        && Types.hasIdentityEquality(first.equals(second) ? first : Types.removeModifier(first));
  }

  /** Returns conditions that every row of {@code relation} satisfies. */
  private List<Scalar> listKnownConditions(Relation relation) {
    List<Scalar> known = knownByRelation.get(relation);
    if (known == null) {
      known = collectKnownConditions(relation);
      knownByRelation.put(relation, known);
    }
    return known;
  }

  private List<Scalar> collectKnownConditions(Relation relation) {
    List<Scalar> known = new ArrayList<>();
    switch (relation) {
      case Filter(var input, var condition) -> {
        known.addAll(listKnownConditions(input));
        Conditions.listFactors(condition).stream()
            .filter(Conditions::isCopyable)
            .forEach(known::add);
      }
      case Join(var kind, var left, var right, var condition) when kind != JoinKind.FULL -> {
        known.addAll(listKnownConditions(left));
        if (kind == JoinKind.INNER) {
          known.addAll(listKnownConditions(right));
          Conditions.listFactors(condition).stream()
              .filter(Conditions::isCopyable)
              .forEach(known::add);
        }
      }
      case Aggregate aggregate
          when aggregate.keys().isEmpty() || !aggregate.groupingSets().isEmpty() -> {}
      case Project _, Aggregate _, Window _, DistinctOn _, Sort _, Limit _ -> {
        Relation input = Relations.listInputs(relation).getFirst();
        known.addAll(listKnownConditions(input));
        if (!known.isEmpty()) {
          Set<Variable> hidden = new HashSet<>(input.columns());
          relation.columns().forEach(hidden::remove);
          known.removeIf(condition -> Conditions.readsAny(condition, hidden));
        }
      }
      default -> {}
    }
    return known;
  }

  /**
   * Copies a comparison of the merged column of USING to both operands of the join's equality. Rows
   * that match have the same value, and a row without a match keeps its own.
   */
  List<Scalar> splitMergedColumn(Scalar condition, Scalar joinCondition) {
    if (!isEnabled || !(condition instanceof Comparison || condition instanceof ArrayComparison)) {
      return List.of();
    }
    List<Scalar> operands = Scalars.listOperands(condition);
    // A varchar is compared as text.
    Scalar merged = removeWidening(operands.getFirst());
    if (!(merged instanceof Coalesce(var alternatives, var _))
        || alternatives.size() != 2
        || !Scalars.listVariables(operands.getLast()).isEmpty()
        || !Conditions.isCopyable(condition)) {
      return List.of();
    }
    List<Scalar> keys = alternatives.stream().map(PredicateInference::removeWidening).toList();
    boolean areEquated =
        Types.hasSameEquality(keys.getFirst().type(), keys.getLast().type())
            && Scalars.listConjuncts(joinCondition).stream()
                .anyMatch(each ->
                    each instanceof Comparison(var comparator, var left, var right)
                        && comparator == Comparator.EQUAL
                        && List.of(removeWidening(left), removeWidening(right)).containsAll(keys));
    // A cast of the merged column takes an operand of exactly that type.
    List<Scalar> replacements =
        merged.equals(operands.getFirst())
            ? keys
            : alternatives.stream()
                .map(each -> Scalars.mapOperands(operands.getFirst(), _ -> each))
                .toList();
    return areEquated
            && keys.stream().allMatch(key -> Scalars.isStrictIn(key, Scalars.listVariables(key)))
        ? replacements.stream()
            .map(key ->
                Scalars.mapOperands(
                    condition, each -> each.equals(operands.getFirst()) ? key : each))
            .toList()
        : List.of();
  }

  private static Scalar removeWidening(Scalar scalar) {
    return scalar instanceof Call(var routine, var arguments, var type)
            && routine.syntax() == Routine.Syntax.CAST
            && Types.hasSameEquality(arguments.getFirst().type(), type)
            && (routine.implementation().equals(Routine.BINARY_CAST)
                || Types.isWiderInteger(type, arguments.getFirst().type()))
        ? arguments.getFirst()
        : scalar;
  }
}
