package io.crosswind.server.lexer;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;

/**
 * A part of a client's SQL text.
 *
 * @param characterOffset the number of code points that precede it in the client's message
 */
public record SqlFragment(String sql, int characterOffset) {
  /** Returns {@code failure} with its position relative to the client's message. */
  public QueryException relocateError(QueryException failure) {
    QueryError error = failure.getError();
    if (error.position() == 0) {
      return failure;
    }
    return new QueryException(copyWithPosition(error, error.position() + characterOffset), failure);
  }

  /** Returns a syntax error at the UTF-16 index {@code index} of this text. */
  public QueryException createSyntaxError(String message, int index) {
    int position = characterOffset + sql.codePointCount(0, index) + 1;
    return new QueryException(
        copyWithPosition(QueryError.of(SqlState.SYNTAX_ERROR, message), position));
  }

  public SqlFragment getSubstring(int start, int end) {
    return new SqlFragment(
        sql.substring(start, end), characterOffset + sql.codePointCount(0, start));
  }

  private static QueryError copyWithPosition(QueryError error, int position) {
    return new QueryError(
        error.sqlState(),
        error.message(),
        error.detail(),
        error.hint(),
        position,
        error.retryAfterMillis(),
        error.kind());
  }
}
