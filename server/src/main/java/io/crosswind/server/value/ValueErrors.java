package io.crosswind.server.value;

import io.crosswind.planner.error.QueryException;

/** The errors of PostgreSQL's arithmetic, with its SQLSTATE codes and messages. */
public final class ValueErrors {
  private ValueErrors() {}

  public static QueryException createDivisionByZero() {
    return new QueryException("22012", "division by zero");
  }

  public static QueryException createNumericRangeError(String message) {
    return new QueryException("22003", message);
  }

  public static QueryException createDateTimeRangeError(String message) {
    return new QueryException("22008", message);
  }
}
