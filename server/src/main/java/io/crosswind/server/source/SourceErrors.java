package io.crosswind.server.source;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.ServerConfig;
import org.jspecify.annotations.Nullable;

/** Builds errors that name their source. */
public final class SourceErrors {

  private SourceErrors() {}

  /**
   * Prefixes the message with the source and replica. Errors that the query's own data causes
   * (classes 21 and 22) keep PostgreSQL's text.
   */
  public static QueryError nameSource(ServerConfig server, QueryError sourceError) {
    QueryError error = PartitionGuard.translateError(sourceError);
    boolean isDataError =
        error.sqlState().matches("2[12].*") && error.kind() == QueryError.Kind.PERMANENT;
    String message =
        isDataError ? error.message() : describeServer(server) + ": " + error.message();
    // The position refers to SQL that the client never saw.
    return new QueryError(
        error.sqlState(),
        message,
        error.detail(),
        error.hint(),
        0,
        error.retryAfterMillis(),
        error.kind(),
        error.equals(sourceError) ? findRetryCause(error) : QueryError.Cause.PARTITION_GUARD,
        null);
  }

  /** Returns the cause of {@code error} if the coordinator needs it to choose a retry. */
  private static QueryError.@Nullable Cause findRetryCause(QueryError error) {
    QueryError.Cause cause = error.cause();
    return cause == QueryError.Cause.OVERSIZED_PARAMETERS
            || cause == QueryError.Cause.PARTITION_GUARD
        ? cause
        : null;
  }

  public static QueryError createTransientError(String sqlState, String message) {
    return QueryError.of(sqlState, message).withKind(QueryError.Kind.TRANSIENT);
  }

  /** A source's own code, such as 28P01, would tell the client that its own session had failed. */
  static QueryError createUnreachableError(String cause) {
    return createTransientError(SqlState.UNABLE_TO_CONNECT, cause);
  }

  private static String describeServer(ServerConfig server) {
    String source = "source \"%s\"".formatted(server.source());
    return server.isReplica() ? "%s, replica \"%s\"".formatted(source, server.name()) : source;
  }
}
