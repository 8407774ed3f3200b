package io.crosswind.planner.error;

/** Carries a {@link QueryError} to the client. */
public final class QueryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient QueryError error;

  public QueryException(QueryError error) {
    super(error.message());
    this.error = error;
  }

  public QueryException(QueryError error, Throwable cause) {
    super(error.message(), cause);
    this.error = error;
  }

  public QueryException(String sqlState, String message) {
    this(QueryError.of(sqlState, message));
  }

  public QueryError getError() {
    return error;
  }
}
