package io.crosswind.planner.error;

/** Planning stops when its thread is interrupted. */
public final class PlanningCancellation {
  private PlanningCancellation() {}

  public static void throwIfCancelled() {
    if (Thread.currentThread().isInterrupted()) {
      throw new QueryException(SqlState.QUERY_CANCELED, "planning was cancelled");
    }
  }
}
