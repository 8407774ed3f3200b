package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.plan.GuardCondition;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.transfer.KeyFilter;
import java.util.List;
import java.util.Optional;

/**
 * Omits an input of a subquery, which PostgreSQL runs only when a row needs its value. Reading the
 * input's replacement fails a guard, and the query is planned again with the input.
 */
record SubqueryGuard(PlanBuilder builder) {
  /** The assumed probability that no row reaches a subquery behind a condition. */
  private static final double UNUSED_PROBABILITY = 0.1;

  /** What a failed guard costs beyond the wait for the outer rows. */
  private static final double REPLANNING_SECONDS = 0.2;

  /**
   * Returns empty if {@code input} is to run from the start.
   *
   * @param outerSeconds the time to fetch the rows for which the subquery may be evaluated
   */
  Optional<Relation> findReplacement(Relation input, List<KeyFilter> filters, double outerSeconds) {
    LogicalQuery query = builder.query;
    long guardId = query.getKey(input, "unused");
    // Without rewrites, an input is only a scan.
    if (query.countGuardFailures(guardId) > 0
        || query.request.options().disabledRewrites().contains(Rewrite.ALL)
        || Relations.listScans(input).isEmpty()) {
      return Optional.empty();
    }
    double unguardedSeconds =
        UNUSED_PROBABILITY * builder.estimator.estimateRows(input, filters).estimateFetchSeconds();
    double guardedSeconds = outerSeconds + REPLANNING_SECONDS;
    // No plan may start an input that has perhaps failed, or could take far longer than the query.
    boolean isRequired = !query.allowsEarlyErrors() || unguardedSeconds > guardedSeconds;
    return isRequired || builder.choose(guardId, unguardedSeconds, guardedSeconds) == 1
        ? Optional.of(createReplacement(input, guardId))
        : Optional.empty();
  }

  /** The barrier keeps PostgreSQL from simplifying the query with the NULL constants. */
  private static Relation createReplacement(Relation input, long guardId) {
    List<Scalar> row =
        input.columns().stream().<Scalar>map(column -> new Constant(null, column.type())).toList();
    return Limit.createBarrier(
        new Filter(
            new Values(List.copyOf(input.columns()), List.of(row)),
            GuardCondition.createCondition(guardId)));
  }
}
