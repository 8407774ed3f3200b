package io.crosswind.planner.optimizer;

/** Entry point of the optimizer. */
public final class QueryPlanner {
  private QueryPlanner() {}

  @SuppressWarnings("DoNotCallSuggester")
  public static PlanSpace createPlanSpace(PlanningRequest request) {
    throw new UnsupportedOperationException(request.canonicalSql());
  }
}
