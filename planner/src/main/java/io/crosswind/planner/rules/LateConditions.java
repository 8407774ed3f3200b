package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Keeps the private PostgreSQL from moving a failing condition below a join in the plan without
 * rewrites. It scans the whole copy of a table where an index would have found only the joined
 * rows. Likewise, it keeps a failing sort key from the rows that an incremental sort would not
 * read.
 */
final class LateConditions {
  private LateConditions() {}

  static Relation addBarrier(Relation operator) {
    if (!(operator instanceof Filter(var input, var condition))
        || !Relations.contains(input, Join.class::isInstance)) {
      return operator;
    }
    Map<Boolean, List<Scalar>> conjuncts =
        Scalars.listConjuncts(condition).stream()
            .collect(partitioningBy(each -> isLate(each, input)));
    List<Scalar> late = requireNonNull(conjuncts.get(true));
    return late.isEmpty()
        ? operator
        : Relations.filter(
            Limit.createBarrier(Relations.filter(input, requireNonNull(conjuncts.get(false)))),
            late);
  }

  /**
   * Makes a left join's failing condition read each table of the left input. PostgreSQL then cannot
   * move that join below the input's joins, but still pushes filters to the scans.
   */
  static Relation preserveJoinOrder(Relation operator) {
    if (!(operator instanceof Join(var kind, var left, var right, var condition))
        || kind != JoinKind.LEFT
        || !Scalars.canFailOnRow(condition)
        || !Relations.contains(left, Join.class::isInstance)) {
      return operator;
    }
    List<Scalar> conjuncts = new ArrayList<>(Scalars.listConjuncts(condition));
    for (Scan scan : Relations.listScans(left)) {
      if (Collections.disjoint(scan.columns(), Scalars.listVariables(condition))) {
        scan.columns().stream()
            .filter(left.columns()::contains)
            .findFirst()
            .ifPresent(column ->
                conjuncts.add(
                    new Or(List.of(new NullTest(column, true), new NullTest(column, false)))));
      }
    }
    return new Join(kind, left, right, Scalars.conjoin(conjuncts));
  }

  /**
   * Applies a LIMIT to its leading sort keys, with ties, below the projection of a later key that
   * can fail. With an index on the leading keys, PostgreSQL evaluates it only for the first rows.
   */
  static Relation limitByKeyPrefix(Relation operator) {
    if (!(operator instanceof Limit limit)
        || !(limit.input() instanceof Project project)
        || project.returnsSets()
        || !project.columns().containsAll(Relations.listKeyVariables(limit))
        || (project.input() instanceof Limit inner && inner.hasTies())) {
      return operator;
    }
    List<SortKey> prefix = new ArrayList<>();
    boolean isInPrefix = true;
    boolean hasFallibleKey = false;
    for (SortKey key : limit.order()) {
      Assignment assignment = project.assignments().get(project.columns().indexOf(key.variable()));
      if (isInPrefix
          && assignment.value() instanceof Variable column
          && project.input().columns().contains(column)) {
        if (prefix.stream().noneMatch(each -> each.variable().equals(column))) {
          prefix.add(new SortKey(column, key.isDescending(), key.areNullsFirst()));
        }
      } else {
        isInPrefix = false;
        hasFallibleKey |= Scalars.canFailOnRow(assignment.value());
      }
    }
    OptionalLong rowGoal = Relations.findRowGoal(limit);
    if (prefix.isEmpty() || !hasFallibleKey || rowGoal.isEmpty()) {
      return operator;
    }
    Relation firstRows =
        new Limit(
            project.input(), prefix, Limit.NO_OFFSET, Constant.ofBigint(rowGoal.getAsLong()), true);
    return Relations.withInputs(limit, List.of(Relations.withInputs(project, List.of(firstRows))));
  }

  /** A condition on several tables stays, because their join would be a product without it. */
  private static boolean isLate(Scalar conjunct, Relation input) {
    return Scalars.needsGuard(conjunct)
        && !Scalars.hasSubquery(conjunct)
        && Relations.listScans(input).stream()
            .anyMatch(scan -> scan.columns().containsAll(Scalars.listVariables(conjunct)));
  }
}
