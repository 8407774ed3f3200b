package io.crosswind.server.sql.parameter;

import com.google.common.base.Ascii;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;

/** Parses and validates the values of parameters and statement options. */
public final class ParameterValues {
  private ParameterValues() {}

  public static boolean parseBoolean(String name, String value) {
    return switch (Ascii.toLowerCase(value)) {
      case "on", "true", "t", "yes", "y", "1" -> true;
      case "off", "false", "f", "no", "n", "0" -> false;
      default -> throw createValueError(name, "a Boolean value", value);
    };
  }

  /** Accepts the encodings that need no conversion from UTF-8. */
  public static String normalizeEncoding(String encoding) {
    return switch (Ascii.toLowerCase(encoding).replaceAll("[^a-z0-9]", "")) {
      case "utf8", "unicode" -> "UTF8";
      case "sqlascii" -> "SQL_ASCII";
      default ->
          throw new QueryException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "encoding \"%s\" is not supported; set client_encoding (PGCLIENTENCODING) to UTF8"
                  .formatted(encoding));
    };
  }

  /** Accepts the levels that one snapshot per query provides. */
  public static void validateIsolationLevel(String level) {
    if (!level.equals("read committed") && !level.equals("read uncommitted")) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          ("isolation level \"%s\" is not supported: each query takes its own snapshot of each"
                  + " source, which is \"read committed\"")
              .formatted(level));
    }
  }

  public static QueryException createValueError(String name, String expectedType, String value) {
    return new QueryException(
        SqlState.INVALID_PARAMETER_VALUE,
        "parameter \"%s\" requires %s, got \"%s\"".formatted(name, expectedType, value));
  }
}
