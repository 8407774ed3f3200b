package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.Set;

/** Tells which subtrees a plan may evaluate more than once. */
public final class Determinism {
  public static final Set<String> ORDER_INDEPENDENT_AGGREGATES =
      Set.of(
          "count", "min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or", "GROUPING");

  private Determinism() {}

  /** Returns whether every evaluation in one snapshot yields the same rows. */
  public static boolean isDeterministic(Relation relation) {
    return !Relations.isVolatile(relation)
        && !Relations.contains(relation, Determinism::dependsOnRowOrder);
  }

  /** Returns whether the result of {@code call} depends on the order of its input rows. */
  public static boolean dependsOnRowOrder(AggregateCall call) {
    String name = call.routine().name();
    boolean isExactSum =
        (name.equals("sum") || name.equals("avg")) && Types.isExactNumber(call.variable().type());
    return !isExactSum && !ORDER_INDEPENDENT_AGGREGATES.contains(name);
  }

  private static boolean dependsOnRowOrder(Relation operator) {
    return Relations.listScalars(operator).stream()
            .flatMap(each -> Scalars.listSubqueries(each).stream())
            .anyMatch(subquery -> subquery.kind() == SubqueryKind.ARRAY)
        || switch (operator) {
          case Scan scan -> scan.sample() != null;
          case Limit limit ->
              !limit.isBarrier() && !(limit.hasTies() && limit.offset().equals(Limit.NO_OFFSET));
          case DistinctOn _, Window _ -> true;
          // The first row of a group decides which of two equal values, such as 0 and -0,
          // represents it.
          case Aggregate aggregate ->
              aggregate.calls().stream().anyMatch(Determinism::dependsOnRowOrder)
                  || !aggregate.columns().stream()
                      .map(Variable::type)
                      .allMatch(
                          type -> Types.isExactNumber(type) || Types.hasIdentityEquality(type));
          default -> false;
        };
  }
}
