package io.crosswind.planner.plan;

import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * States that a statement scans one table and uses only the rows that have one of its keys, or that
 * lie between them. A gateway can then scan the table once for the keys of many statements, and run
 * each statement on those rows. Each statement still applies its own key condition, so its result
 * is unchanged.
 *
 * <p>Both texts have {@link #formatPlaceholder placeholders} in place of parameters.
 *
 * @param scanSql selects the table's rows for the array of keys in parameter 1. If the statement is
 *     chunked, parameters 2 and 3 are the range.
 * @param memberSql the statement, which reads those rows as the table {@link #ROWS_NAME}
 * @param columnTypes the types of the statement's columns
 * @param constantKeys the keys, unless {@code keyParameter} has them
 * @param keyParameter the number of the statement's parameter that has the keys, or 0
 * @param keyFraction the expected fraction of the table's rows that have one given key
 * @param range null unless the keys are the bounds of a range. {@code scanSql} then selects the
 *     rows from the least to the greatest key, and {@code keyFraction} is 0.
 */
public record KeyedScan(
    String scanSql,
    String memberSql,
    List<ValueType> columnTypes,
    List<String> constantKeys,
    int keyParameter,
    double keyFraction,
    @Nullable Range range) {
  public static final String ROWS_NAME = "keyed_rows";

  /** Storing and reading a larger fraction of a table again costs about as much as its scan. */
  public static final double MAX_ROW_FRACTION = 0.1;

  private static final Pattern PLACEHOLDER = Pattern.compile("\0([0-9]+)\0");

  /** The expected fractions of the table's rows that are below each end of a range. */
  public record Range(double startFraction, double endFraction) {
    /** Returns the least range that contains both. */
    public Range span(Range other) {
      return new Range(
          Math.min(startFraction, other.startFraction), Math.max(endFraction, other.endFraction));
    }

    public double computeRowFraction() {
      return Math.max(0, endFraction - startFraction);
    }
  }

  /** Returns the placeholder of a parameter. It contains NUL, which no SQL text can contain. */
  public static String formatPlaceholder(int parameterNumber) {
    return "\0" + parameterNumber + "\0";
  }

  /** Replaces each placeholder with the parameter whose number {@code renumbering} returns. */
  public static String bindPlaceholders(String sql, IntUnaryOperator renumbering) {
    return PLACEHOLDER
        .matcher(sql)
        .replaceAll(match ->
            Matcher.quoteReplacement(
                "$" + renumbering.applyAsInt(Integer.parseInt(match.group(1)))));
  }
}
