package io.crosswind.planner.error;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An error that a plan raises in a private PostgreSQL. Plain SQL can only fail through an invalid
 * value, so the plan casts a marked text to a boolean, and the executor decodes the cast's error.
 */
public final class RaisedError {
  private static final String INVALID_TEXT_REPRESENTATION = "22P02";
  private static final Pattern MARKED_TEXT =
      Pattern.compile("<crosswind_error (\\w{5})>(.*)</crosswind_error>", Pattern.DOTALL);

  private RaisedError() {}

  /** Returns the text whose cast raises the error. */
  public static String encodeError(String sqlState, String message) {
    return "<crosswind_error %s>%s</crosswind_error>".formatted(sqlState, message);
  }

  /** Returns the error that {@code castFailure} carries, or else {@code castFailure} itself. */
  public static QueryException decodeError(QueryException castFailure) {
    QueryError error = castFailure.getError();
    Matcher marked = MARKED_TEXT.matcher(error.message());
    return error.sqlState().equals(INVALID_TEXT_REPRESENTATION) && marked.find()
        ? new QueryException(marked.group(1), marked.group(2))
        : castFailure;
  }
}
