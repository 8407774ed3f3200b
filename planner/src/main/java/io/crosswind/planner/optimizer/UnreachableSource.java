package io.crosswind.planner.optimizer;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;

/** The error of a query that needs a source for which the cost model lists no server. */
public final class UnreachableSource {
  private static final String PREFIX = "source \"";
  private static final String SUFFIX = "\" has no reachable server";

  private UnreachableSource() {}

  static QueryError createError(String source) {
    return QueryError.of(SqlState.CONNECTION_FAILURE, PREFIX + source + SUFFIX);
  }

  /** Returns whether {@code error} is this error, with no cause appended to its message. */
  public static boolean isCauseUnknown(QueryError error) {
    return error.message().startsWith(PREFIX) && error.message().endsWith(SUFFIX);
  }
}
