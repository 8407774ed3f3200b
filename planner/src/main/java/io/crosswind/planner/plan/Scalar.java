package io.crosswind.planner.plan;

/**
 * An expression that Java evaluates to the same text as PostgreSQL. It is NULL if an operand is.
 */
public sealed interface Scalar {
  record Column(int index) implements Scalar {}

  /** {@code text} is a decimal without an exponent. */
  record Decimal(String text) implements Scalar {}

  /** {@code +}, {@code -} or {@code *} of the type {@code numeric}. */
  record Arithmetic(String symbol, Scalar left, Scalar right) implements Scalar {}

  /**
   * A date or timestamp in the same year as the column's value and, if {@code keepsMonth}, in the
   * same month. Most values of one period yield the same text.
   */
  record PeriodStart(int columnIndex, boolean keepsMonth) implements Scalar {}
}
