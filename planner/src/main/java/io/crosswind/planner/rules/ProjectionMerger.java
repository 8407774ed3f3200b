package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Assignment;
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
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Moves projections up through filters, joins and aggregates, and merges adjacent ones. A value
 * that moves up is evaluated for no row for which it was not evaluated before.
 */
final class ProjectionMerger {
  /** A larger value is never repeated, so that a chain of projections cannot grow exponentially. */
  private static final int MAX_REPEATED_SIZE = 40;

  /** The limit for a value that is used once, and for a condition after a substitution. */
  static final int MAX_MERGED_SIZE = 200;

  private static final int CHARACTERS_PER_SIZE_UNIT = 64;

  private final Map<Variable, Scalar> liftedValues = new HashMap<>();
  private boolean hasChanged;

  private ProjectionMerger() {}

  /**
   * Lifts the projections that are the inputs of {@code operator}.
   *
   * @param followUp applies to the operator once it has its new inputs
   */
  static Relation mergeInputs(Relation operator, UnaryOperator<Relation> followUp) {
    return new ProjectionMerger().liftInputs(operator, followUp);
  }

  /** Returns whether {@code value} may replace every use of its variable. */
  static boolean isRepeatable(Scalar value) {
    return measureSize(value) <= MAX_REPEATED_SIZE
        && !Scalars.hasSubquery(value)
        && !Scalars.isVolatile(value)
        && !Scalars.returnsSet(value);
  }

  /** Counts nodes, and more for a long constant. */
  static int measureSize(Scalar scalar) {
    int size = 1;
    if (scalar instanceof Constant(String text, var _) && text != null) {
      size += text.length() / CHARACTERS_PER_SIZE_UNIT;
    }
    for (Scalar operand : Scalars.listOperands(scalar)) {
      size += measureSize(operand);
    }
    return size;
  }

  private Relation liftInputs(Relation operator, UnaryOperator<Relation> followUp) {
    Relation merged =
        switch (operator) {
          case Project project ->
              Relations.mapInputs(
                  project, input -> liftProjection(input, each -> canMerge(each, project)));
          case Filter _, Aggregate _ ->
              Relations.mapInputs(
                  operator, input -> liftProjection(input, each -> canPass(each, operator)));
          case Sort _, Limit _, Window _, DistinctOn _ ->
              Relations.mapInputs(
                  operator,
                  input ->
                      liftProjection(
                          input,
                          each -> each.value() instanceof Variable && canPass(each, operator)));
          case Join join -> liftFromJoin(join);
          default -> operator;
        };
    if (!hasChanged) {
      return removeIdentity(operator);
    }
    if (!liftedValues.isEmpty()) {
      merged = Relations.mapScalars(merged, this::substituteValues);
    }
    if (merged instanceof Project) {
      return removeIdentity(merged);
    }
    List<Assignment> assignments = new ArrayList<>();
    operator
        .columns()
        .forEach(
            each -> assignments.add(new Assignment(each, liftedValues.getOrDefault(each, each))));
    return mergeInputs(new Project(followUp.apply(merged), assignments, false), followUp);
  }

  private Scalar substituteValues(Scalar scalar) {
    return ExpressionSimplifier.simplify(Scalars.substitute(scalar, liftedValues));
  }

  private static Relation removeIdentity(Relation operator) {
    return operator instanceof Project project
            && project.assignments().stream().allMatch(Assignment::isIdentity)
            && project.columns().equals(project.input().columns())
        ? project.input()
        : operator;
  }

  private Relation liftFromJoin(Join join) {
    Relation left =
        liftProjection(
            join.left(),
            each ->
                canPass(each, join)
                    && (isRepeatable(each.value())
                        || !Relations.listFreeVariables(join.right()).contains(each.variable()))
                    && (join.kind() != JoinKind.FULL || isNullForNullRow(each, join.left())));
    Relation dependentRight =
        liftedValues.isEmpty() || !Relations.isDependent(join)
            ? join.right()
            : Relations.substitute(join.right(), liftedValues);
    boolean isNullable = join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL;
    Relation right =
        liftProjection(
            dependentRight,
            each -> canPass(each, join) && (!isNullable || isNullForNullRow(each, join.right())));
    return new Join(join.kind(), left, right, join.condition());
  }

  private static boolean isNullForNullRow(Assignment assignment, Relation project) {
    Set<Variable> columns = new HashSet<>(((Project) project).input().columns());
    return Scalars.isStrictIn(assignment.value(), columns)
        && !Scalars.canFailOnNulls(assignment.value(), columns);
  }

  private static boolean canPass(Assignment assignment, Relation operator) {
    Scalar value = assignment.value();
    return !Relations.listKeyVariables(operator).contains(assignment.variable())
        && (isRepeatable(value)
            || (!Scalars.isVolatile(value)
                && !Relations.listUsedVariables(operator).contains(assignment.variable())));
  }

  /** A value may be merged into its only use, unless a subquery would evaluate that repeatedly. */
  private static boolean canMerge(Assignment assignment, Project consumer) {
    Scalar value = assignment.value();
    if (isRepeatable(value)) {
      return true;
    }
    List<Variable> uses = new ArrayList<>();
    for (Assignment each : consumer.assignments()) {
      Scalars.collectVariables(each.value(), uses);
      Scalars.listSubqueries(each.value())
          .forEach(subquery -> Scalars.collectVariables(subquery, uses));
    }
    return Collections.frequency(uses, assignment.variable()) <= 1
        && !Scalars.isVolatile(value)
        && (measureSize(value) <= MAX_MERGED_SIZE
            || consumer.assignments().contains(Assignment.ofIdentity(assignment.variable())));
  }

  /**
   * Returns {@code input} without the accepted assignments, but with the columns that they read.
   */
  private Relation liftProjection(Relation input, Predicate<Assignment> canLift) {
    if (!(input instanceof Project project) || project.returnsSets()) {
      return input;
    }
    List<Assignment> kept = new ArrayList<>();
    int liftedCount = liftedValues.size();
    for (Assignment assignment : project.assignments()) {
      if (assignment.isIdentity()) {
        continue;
      }
      if (canLift.test(assignment)) {
        liftedValues.put(assignment.variable(), assignment.value());
      } else {
        kept.add(assignment);
      }
    }
    if (!kept.isEmpty() && liftedValues.size() == liftedCount) {
      return input;
    }
    hasChanged = true;
    return Relations.extend(project.input(), kept);
  }
}
