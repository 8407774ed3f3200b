package io.crosswind.planner.plan;

/**
 * States that a statement uses an input only as the keys of an indexed column: integers, or text
 * that may end in a number. Where the keys lie close together, a gateway can have the source read
 * their range and test a bitmap, which takes a tenth of the time. The statement is {@code prefixSql
 * + matchSql + suffixSql}. See journal/source-dense-keys.md.
 *
 * @param matchSql the condition that {@code columnSql} equals a key of the input {@code inputIndex}
 * @param maxSpanPerKey the mean distance between keys up to which reading their range is faster
 */
public record DenseKeyRead(
    int inputIndex,
    String prefixSql,
    String matchSql,
    String columnSql,
    String suffixSql,
    double maxSpanPerKey) {

  /** Fewer keys do not repay the planning of a range. */
  public static final int MIN_KEY_COUNT = 200;
}
