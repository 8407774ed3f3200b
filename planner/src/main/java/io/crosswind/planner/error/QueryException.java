package io.crosswind.planner.error;

/** Carries a {@link QueryError} to the client. */
public final class QueryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient QueryError error;

  /** A refusal has no stack trace, because an overloaded node creates thousands a second. */
  public QueryException(QueryError error) {
    super(error.message(), null, true, error.retryAfterMillis() == 0);
    this.error = error;
  }

  public QueryException(QueryError error, Throwable cause) {
    super(error.message(), cause, true, error.retryAfterMillis() == 0);
    this.error = error;
  }

  public QueryException(String sqlState, String message) {
    this(QueryError.of(sqlState, message));
  }

  public QueryError getError() {
    return error;
  }
}
