package io.crosswind.server.http;

import io.crosswind.planner.error.QueryError;
import io.javalin.http.HttpStatus;

/** An error together with its HTTP status. */
final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  final HttpStatus status;
  final transient QueryError error;

  ApiException(HttpStatus status, QueryError error) {
    super(error.message());
    this.status = status;
    this.error = error;
  }

  ApiException(HttpStatus status, String sqlState, String message) {
    this(status, QueryError.of(sqlState, message));
  }
}
