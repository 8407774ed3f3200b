package io.crosswind.server.source.mysql;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.source.SourceErrors;
import java.sql.SQLException;
import java.util.Objects;

/** Translates the errors of a server and of its driver. */
final class MySqlErrors {
  static final int UNKNOWN_THREAD = 1094;
  static final int KILL_DENIED = 1095;
  static final int TABLE_ACCESS_DENIED = 1142;
  static final int UNKNOWN_TABLE = 1146;
  static final int LOCK_WAIT_TIMEOUT = 1205;
  static final int PRIVILEGE_DENIED = 1227;
  static final int QUERY_INTERRUPTED = 1317;
  static final int VALUE_OUT_OF_RANGE = 1690;
  static final int MYSQL_STATEMENT_TIMEOUT = 3024;
  static final int MULTIPLE_CHANNELS = 3079;

  private MySqlErrors() {}

  /** Returns the server's error number, or 0 if {@code failure} is not the server's. */
  static int getErrorNumber(RuntimeException failure) {
    return failure.getCause() instanceof SQLException cause ? cause.getErrorCode() : 0;
  }

  static QueryException translateFailure(SQLException failure) {
    String message = String.valueOf(failure.getMessage()).replaceFirst("^\\(conn=-?\\d+\\) ", "");
    String state = Objects.requireNonNullElse(failure.getSQLState(), "");
    return new QueryException(
        switch (failure.getErrorCode()) {
          case 1040, 1203, 1226 ->
              SourceErrors.createTransientError(SqlState.TOO_MANY_CONNECTIONS, message);
          case 1044, 1049 -> QueryError.of(SqlState.INVALID_CATALOG_NAME, message);
          case 1045, 1698, 1820, 1862, 3118, 4151 ->
              QueryError.of(SqlState.INVALID_PASSWORD, message);
          case 1130, 3159 -> QueryError.of(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, message);
          case 1054 -> createSchemaError(SqlState.UNDEFINED_COLUMN, message);
          case UNKNOWN_TABLE -> createSchemaError(SqlState.UNDEFINED_TABLE, message);
          case TABLE_ACCESS_DENIED, 1143 ->
              createSchemaError(SqlState.INSUFFICIENT_PRIVILEGE, message);
          case LOCK_WAIT_TIMEOUT ->
              SourceErrors.createTransientError(SqlState.LOCK_NOT_AVAILABLE, message);
          case 1213, 1412 ->
              SourceErrors.createTransientError(SqlState.SERIALIZATION_FAILURE, message);
          case 1053, 1927, 4031 ->
              SourceErrors.createTransientError(SqlState.CONNECTION_FAILURE, message);
          case QUERY_INTERRUPTED, 1028, 1969, MYSQL_STATEMENT_TIMEOUT ->
              QueryError.of(SqlState.QUERY_CANCELED, message);
          case 1037, 1041, 1114 -> QueryError.of(SqlState.INSUFFICIENT_RESOURCES, message);
          // The sort buffer, and the limits on tables, columns, the stack and nesting. Nodes have
          // none.
          case 1038, 1116, 1117, 1436, 1473 ->
              QueryError.of(SqlState.STATEMENT_TOO_COMPLEX, message)
                  .withCause(QueryError.Cause.OVERSIZED_PARAMETERS);
          default ->
              state.startsWith("08") || failure.getErrorCode() <= 0
                  ? SourceErrors.createTransientError(SqlState.CONNECTION_FAILURE, message)
                  : QueryError.of(
                      SqlState.INTERNAL_ERROR,
                      "error %d: %s".formatted(failure.getErrorCode(), message));
        },
        failure);
  }

  static QueryError createSchemaError(String sqlState, String message) {
    return QueryError.of(sqlState, message).withKind(QueryError.Kind.SCHEMA_CHANGED);
  }

  static QueryException createTransientFailure(String sqlState, String message) {
    return new QueryException(SourceErrors.createTransientError(sqlState, message));
  }
}
