package io.crosswind.planner.error;

/** The error of a query that needs a source for which the cost model lists no server. */
public final class UnreachableSource {

  private UnreachableSource() {}

  public static QueryError createError(String source) {
    return QueryError.of(
            SqlState.CONNECTION_FAILURE, "source \"%s\" has no reachable server".formatted(source))
        .withCause(QueryError.Cause.NO_REACHABLE_SERVER)
        .withSource(source);
  }

  /** Returns whether {@code error} is this error, and no failure of the source is known. */
  public static boolean isCauseUnknown(QueryError error) {
    return error.cause() == QueryError.Cause.NO_REACHABLE_SERVER;
  }
}
