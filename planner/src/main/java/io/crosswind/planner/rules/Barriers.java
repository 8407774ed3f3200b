package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The rules for {@code OFFSET 0}, which stands for a materialized WITH query and for a view that
 * hides rows. No expression above it may raise an error for a row that it does not yield.
 */
record Barriers(
    Set<Variable> fallibleVariables,
    Predicate<Relation> hasFallibleCondition,
    boolean hasAnyFallibleCondition) {
  /** Returns whether {@code conjunct} cannot fail, also after its variables become their values. */
  static boolean canPass(Scalar conjunct, Relation barrier) {
    return Conditions.isCopyable(conjunct)
        && !Conditions.readsAny(conjunct, listFallibleVariables(barrier));
  }

  /** Removes all barriers that no condition of the query needs. */
  static Relation removeUnneeded(Relation root) {
    if (!Relations.contains(root, Barriers::isBarrier)) {
      return root;
    }
    Set<Variable> fallibleVariables = listFallibleVariables(root);
    Predicate<Relation> hasFallibleCondition =
        operator ->
            (operator instanceof Filter || operator instanceof Join)
                && Relations.listScalars(operator).stream()
                    .anyMatch(each ->
                        Scalars.canFailOnRow(each) || Conditions.readsAny(each, fallibleVariables));
    return new Barriers(
            fallibleVariables, hasFallibleCondition, Relations.contains(root, hasFallibleCondition))
        .removeBelow(root);
  }

  /** Stops at a condition that can fail. */
  private Relation removeBelow(Relation relation) {
    if (relation instanceof Limit limit && limit.isBarrier()) {
      Relation input = removeBelow(limit.input());
      return limit.order().isEmpty() ? input : new Sort(input, limit.order());
    }
    // The planner may still inline a definition.
    if (relation instanceof With(int id, var definition, var body)
        && (hasAnyFallibleCondition
            || definition.columns().stream().anyMatch(fallibleVariables::contains))) {
      return new With(id, definition, removeBelow(body));
    }
    // A dependent join's right input has conditions on the rows of the left one.
    boolean isNeeded =
        hasFallibleCondition.test(relation)
            || (hasAnyFallibleCondition
                && relation instanceof Join join
                && Relations.isDependent(join)
                && Relations.contains(join.right(), hasFallibleCondition));
    return isNeeded ? relation : Relations.mapChildren(relation, this::removeBelow);
  }

  private static boolean isBarrier(Relation operator) {
    return operator instanceof Limit limit && limit.isBarrier();
  }

  /** Returns the variables whose computation can fail. */
  private static Set<Variable> listFallibleVariables(Relation relation) {
    Set<Variable> variables = new HashSet<>();
    collectFallibleVariables(relation, variables);
    return variables;
  }

  private static void collectFallibleVariables(Relation relation, Set<Variable> variables) {
    Relations.listChildren(relation).forEach(child -> collectFallibleVariables(child, variables));
    if (relation instanceof Project project) {
      for (Assignment assignment : project.assignments()) {
        if (Scalars.canFailOnRow(assignment.value())
            || Conditions.readsAny(assignment.value(), variables)) {
          variables.add(assignment.variable());
        }
      }
    } else if (relation instanceof SetOperation operation) {
      for (Relation input : operation.inputs()) {
        List<Variable> columns = input.columns();
        IntStream.range(0, columns.size())
            .filter(index -> variables.contains(columns.get(index)))
            .forEach(index -> variables.add(operation.columns().get(index)));
      }
    }
  }
}
