package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.rules.Normalizer;
import io.crosswind.server.query.QueryRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Plans a query again after a data error, such as an overflow or a division by zero. A rewrite may
 * have evaluated the expression on a row that PostgreSQL would have removed first.
 */
final class DataErrorRetry {
  /** Cardinality violations and data exceptions. */
  private static final List<String> ERROR_CLASSES = List.of("21", "22");

  /** The other errors that a row's value can cause. */
  private static final Set<String> VALUE_ERROR_STATES =
      Set.of(
          SqlState.FEATURE_NOT_SUPPORTED, // a unit of date_trunc
          SqlState.SYNTAX_ERROR, // a cast to tsquery
          SqlState.CHECK_VIOLATION, // a cast to a domain
          SqlState.UNDEFINED_OBJECT, // a cast to regconfig
          "42602", // a cast of an invalid name to regconfig
          SqlState.PROGRAM_LIMIT_EXCEEDED); // chr, repeat

  private static final String ALL_REWRITES = "all";
  private static final Set<String> EARLY_EVALUATIONS =
      Set.of(Normalizer.FALLIBLE_PUSHDOWN, Rewrite.PARTIAL_AGGREGATION.getOptionName());

  /**
   * The fallback plan reads whole tables, which a query that is probably wrong must not do for
   * long.
   */
  private static final double MAX_FALLBACK_SECONDS = 5;

  private DataErrorRetry() {}

  /** Returns whether {@code error} is a data error of a plan that had rewrites. */
  static boolean isApplicable(QueryError error, QueryRequest request) {
    boolean isUnsupportedValue =
        error.kind() == QueryError.Kind.PERMANENT
            && error.cause() == null
            && VALUE_ERROR_STATES.contains(error.sqlState());
    return (isUnsupportedValue || ERROR_CLASSES.stream().anyMatch(error.sqlState()::startsWith))
        && !request.options().disabledRewrites().contains(ALL_REWRITES);
  }

  /**
   * Returns a plan that evaluates nothing fallible early, and after that one the fallback plan if
   * it is quick without load, so that load does not decide between an answer and an error.
   */
  static Optional<PlannedQuery> planConservatively(
      QueryRequest request,
      ClusterCostModel costModel,
      Function<QueryRequest, PlannedQuery> planner) {
    if (!request.options().disabledRewrites().containsAll(EARLY_EVALUATIONS)) {
      return Optional.of(planner.apply(disableRewrites(request, EARLY_EVALUATIONS)));
    }
    return Optional.of(planner.apply(disableRewrites(request, Set.of(ALL_REWRITES))))
        .filter(fallback ->
            costModel
                    .withoutLoad()
                    .predictPlan(fallback.plan(), ExecutionProgress.NOT_STARTED)
                    .seconds()
                <= MAX_FALLBACK_SECONDS);
  }

  static QueryRequest disableRewrites(QueryRequest request, Set<String> rewrites) {
    PlannerOptions options = request.options();
    Set<String> disabledRewrites = new HashSet<>(options.disabledRewrites());
    disabledRewrites.addAll(rewrites);
    return request.withOptions(
        new PlannerOptions(
            disabledRewrites,
            options.randomPlanSeed(),
            options.forceSwitches(),
            options.assumedConditions(),
            options.passCount()));
  }
}
