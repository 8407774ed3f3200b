package io.crosswind.planner.schema;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the stored rows of a source table become those of a logical table. All SQL is PostgreSQL's,
 * over the stored table's unqualified columns.
 *
 * @param expressions by logical column; a column that is stored under its name and type is absent
 * @param widenedIntegers by logical column, the stored column of a narrower integer type
 * @param guard null if a constraint proves the partition's values or none are declared
 * @param origins what each of {@code expressions} computes, unless it is the configuration's own
 */
public record TableMapping(
    Map<String, String> expressions,
    Map<String, String> widenedIntegers,
    @Nullable Guard guard,
    Map<String, Origin> origins) {
  public static final TableMapping IDENTITY = new TableMapping(Map.of(), Map.of(), null, Map.of());

  /**
   * A column that a query adds in place of the guard's error. Its expression is a constant, which a
   * row outside the declared values yields. Every other row yields 0.
   */
  public static final Column GUARD_FLAG = new Column("guard#", ValueType.of("integer"), false);

  /**
   * Holds the logical {@code column} to its declared {@code values}.
   *
   * @param sql a condition that is true for a row with a declared value, and raises {@code message}
   *     for any other row
   */
  public record Guard(String sql, String column, List<String> values, String message) {
    private static final String PREFIX = "CASE WHEN ";
    private static final String INFIX = " THEN true ELSE ";

    /** Returns {@link #sql}. IS NOT NULL leaves the source's estimates unchanged. */
    public static String formatSql(String condition, String failure) {
      return PREFIX + condition + INFIX + failure + " END IS NOT NULL";
    }

    public static QueryError createError(String message) {
      return QueryError.of(
          SqlState.CHECK_VIOLATION, message + "; crosswind check prints the value");
    }

    /** Returns the {@code condition} of {@link #formatSql}. */
    String extractCondition() {
      return sql.substring(PREFIX.length(), sql.lastIndexOf(INFIX));
    }
  }

  /**
   * A stored column, possibly widened; a lost column, which raises {@code lossMessage}; or NULL if
   * both components are.
   */
  public record Origin(@Nullable String storedName, @Nullable String lossMessage) {}

  /** A stored mapping may lack {@code origins}. */
  public TableMapping {
    origins = Objects.requireNonNullElse(origins, Map.of());
  }

  /** Returns whether the table has {@link #GUARD_FLAG}, so that its guard raises no error. */
  public boolean hasGuardFlag() {
    return expressions.containsKey(GUARD_FLAG.name());
  }
}
