package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.VariableAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Moves short expressions of a wide column from above a join to the column's scan, so that the
 * column stays at its source.
 *
 * <pre>
 * Project(left(body, 10), Join(Scan(id, body), R))
 *   becomes Project(v, Join(Project(id, v := left(body, 10), Scan(id, body)), R))
 * </pre>
 *
 * Such an expression depends only on that column, and may be evaluated for rows that the join
 * removes. It passes no barrier, and enters the nullable side of a join only if it is strict.
 */
public final class NarrowingPushdown implements Rule {
  private final List<Variable> wideColumns;
  private final Predicate<Scalar> isNarrowing;
  private final Predicate<Relation> isLocal;
  private final VariableAllocator allocator;

  /**
   * @param wideColumns columns of scans
   * @param isNarrowing accepts the short expressions that may be evaluated for any stored row
   * @param isLocal whether the sources evaluate a subtree whole
   */
  public NarrowingPushdown(
      List<Variable> wideColumns,
      Predicate<Scalar> isNarrowing,
      Predicate<Relation> isLocal,
      VariableAllocator allocator) {
    this.wideColumns = wideColumns;
    this.isNarrowing = isNarrowing;
    this.isLocal = isLocal;
    this.allocator = allocator;
  }

  @Override
  public String name() {
    return "PushNarrowingExpressions";
  }

  @Override
  public Relation rewritePlan(Relation plan) {
    Relation best = plan;
    for (Variable column : wideColumns) {
      Relation rewritten = Relations.rewrite(best, operator -> rewriteOperator(operator, column));
      if (rewritten.equals(best)) {
        continue;
      }
      Relation pruned = new ColumnPruner().pruneColumns(rewritten);
      if (!Relations.contains(pruned, each -> isLeavingSource(each, column))) {
        best = pruned;
      }
    }
    return best;
  }

  private boolean isLeavingSource(Relation operator, Variable column) {
    return !isLocal.test(operator)
        && Relations.listInputs(operator).stream()
            .anyMatch(input -> input.columns().contains(column));
  }

  private Relation rewriteOperator(Relation operator, Variable column) {
    if (!(operator instanceof Project
        || operator instanceof Aggregate
        || operator instanceof Filter)) {
      return operator;
    }
    Relation input = Relations.listInputs(operator).getFirst();
    if (!input.columns().contains(column) || isLocal.test(input)) {
      return operator;
    }
    Relation[] extended = {input};
    Relation rewritten =
        Relations.mapScalars(operator, scalar -> rewriteScalar(scalar, column, extended));
    return Relations.project(
        Relations.withInputs(rewritten, List.of(extended[0])), operator.columns());
  }

  /** Replaces {@code input[0]} by a relation that also has the columns that the result uses. */
  private Scalar rewriteScalar(Scalar scalar, Variable column, Relation[] input) {
    if (Scalars.listVariables(scalar).equals(Set.of(column))
        && !Scalars.isVolatile(scalar)
        && !Scalars.hasSubquery(scalar)
        && !Scalars.returnsSet(scalar)
        && isNarrowing.test(scalar)) {
      var assignment = new Assignment(allocator.createVariable(scalar.type()), scalar);
      Relation extended = addColumn(input[0], assignment, column);
      if (extended.columns().contains(assignment.variable())) {
        input[0] = extended;
        return assignment.variable();
      }
    }
    return Scalars.mapOperands(scalar, operand -> rewriteScalar(operand, column, input));
  }

  /** Returns a relation without the new column if {@code assignment} cannot reach the scan. */
  private Relation addColumn(Relation relation, Assignment assignment, Variable column) {
    if (!relation.columns().contains(column)) {
      return relation;
    }
    if (relation instanceof Scan || relation instanceof Filter(Scan _, _)) {
      Relation extended = Relations.extend(relation, List.of(assignment));
      return isLocal.test(extended) ? extended : relation;
    }
    boolean canPass =
        switch (relation) {
          case Filter _, Sort _, Window _ -> true;
          case Project project -> !project.returnsSets();
          case Join join ->
              !Relations.isDependent(join)
                  && (!isNullable(join, column)
                      || (Scalars.isStrictIn(assignment.value(), column)
                          && !Scalars.canFailOnNulls(assignment.value(), Set.of(column))));
          default -> false;
        };
    if (!canPass) {
      return relation;
    }
    if (relation instanceof Project(var input, var assignments, _)) {
      List<Assignment> extended = new ArrayList<>(assignments);
      if (isLocal.test(relation) && input.columns().contains(column)) {
        extended.add(assignment);
        var project = new Project(input, extended, false);
        return isLocal.test(project) ? project : relation;
      }
      Relation newInput = addColumn(input, assignment, column);
      extended.add(Assignment.ofIdentity(assignment.variable()));
      return newInput.columns().contains(assignment.variable())
          ? new Project(newInput, extended, false)
          : relation;
    }
    return Relations.mapInputs(relation, input -> addColumn(input, assignment, column));
  }

  private static boolean isNullable(Join join, Variable column) {
    return join.kind() == JoinKind.FULL
        || (join.kind() == JoinKind.LEFT && join.right().columns().contains(column));
  }
}
