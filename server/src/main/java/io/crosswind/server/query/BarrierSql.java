package io.crosswind.server.query;

/** The text of a configured view that a grant names: a subquery that no condition may enter. */
public final class BarrierSql {
  private static final String PREFIX = "SELECT * FROM (";
  private static final String SUFFIX = ") barrier OFFSET 0";

  private BarrierSql() {}

  /** {@code query} must not end with a comment or a semicolon. */
  public static String formatBarrier(String query) {
    return PREFIX + query + SUFFIX;
  }

  public static boolean isBarrier(String sql) {
    return sql.startsWith(PREFIX) && sql.endsWith(SUFFIX);
  }
}
