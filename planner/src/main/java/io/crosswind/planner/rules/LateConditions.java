package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalars;
import java.util.List;
import java.util.Map;

/**
 * Keeps the private PostgreSQL from moving a failing condition below a join in the plan without
 * rewrites. It scans the whole copy of a table where an index would have found only the joined
 * rows.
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

  /** A condition on several tables stays, because their join would be a product without it. */
  private static boolean isLate(Scalar conjunct, Relation input) {
    return Scalars.needsGuard(conjunct)
        && !Scalars.hasSubquery(conjunct)
        && Relations.listScans(input).stream()
            .anyMatch(scan -> scan.columns().containsAll(Scalars.listVariables(conjunct)));
  }
}
