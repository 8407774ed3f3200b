package io.crosswind.server.operator;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.plan.Operation;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.DecimalText;
import io.crosswind.server.batch.TextColumn;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code sum}, {@code min} and {@code max} of integers and numerics, with PostgreSQL's digits: a
 * sum has the largest scale of its terms. A group uses a {@code long} until it needs more digits.
 */
final class NumericAccumulator implements Accumulator {
  private static final byte HAS_FINITE = 1;
  private static final byte HAS_NAN = 2;
  private static final byte HAS_POSITIVE_INFINITY = 4;
  private static final byte HAS_NEGATIVE_INFINITY = 8;

  private final Operation.AggregateFunction function;
  private final int column;
  private final DecimalText text = new DecimalText();
  private byte[] flags = new byte[0];
  private long[] unscaledValues = new long[0];
  private byte[] scales = new byte[0];
  private @Nullable BigDecimal[] largeValues = new BigDecimal[0];

  NumericAccumulator(Operation.AggregateCall call) {
    function = call.function();
    column = call.column();
  }

  @Override
  public void growTo(int groupCapacity) {
    flags = Arrays.copyOf(flags, groupCapacity);
    unscaledValues = Arrays.copyOf(unscaledValues, groupCapacity);
    scales = Arrays.copyOf(scales, groupCapacity);
    largeValues = Arrays.copyOf(largeValues, groupCapacity);
  }

  @Override
  public void addBatch(Batch batch, int[] groupIds) {
    TextColumn values = batch.columns().get(column);
    for (int row = 0; row < groupIds.length; row++) {
      int group = groupIds[row];
      if (group == KeyTable.ABSENT || values.getLength(row) == 0) {
        continue;
      }
      if (largeValues[group] != null || !text.parseValue(values, row) || !tryAddSmall(group)) {
        addLarge(group, requireNonNull(values.getString(row)));
      }
    }
  }

  @Override
  public void writeResult(int group, BatchBuilder output, int outputColumn) {
    String special = findSpecialResult(flags[group]);
    BigDecimal largeValue = largeValues[group];
    if (special != null || flags[group] == 0) {
      output.setString(outputColumn, special);
    } else if (largeValue != null) {
      output.setString(outputColumn, largeValue.toPlainString());
    } else {
      text.writeValue(unscaledValues[group], scales[group], output, outputColumn);
    }
  }

  /** Adds the value that was just parsed, unless the result would not fit. */
  private boolean tryAddSmall(int group) {
    long value = text.getUnscaledValue();
    int scale = text.getScale();
    if ((flags[group] & HAS_FINITE) != 0) {
      int commonScale = Math.max(scale, scales[group]);
      try {
        long current = DecimalText.addDigits(unscaledValues[group], commonScale - scales[group]);
        long addend = DecimalText.addDigits(value, commonScale - scale);
        if (function == Operation.AggregateFunction.SUM) {
          value = Math.addExact(current, addend);
          scale = commonScale;
        } else if (isCurrentKept(Long.compare(current, addend))) {
          return true;
        }
      } catch (ArithmeticException _) {
        return false;
      }
    }
    flags[group] |= HAS_FINITE;
    unscaledValues[group] = value;
    scales[group] = (byte) scale;
    return true;
  }

  private void addLarge(int group, String valueText) {
    switch (valueText) {
      case "NaN" -> flags[group] |= HAS_NAN;
      case "Infinity" -> flags[group] |= HAS_POSITIVE_INFINITY;
      case "-Infinity" -> flags[group] |= HAS_NEGATIVE_INFINITY;
      default -> {
        var value = new BigDecimal(valueText);
        if ((flags[group] & HAS_FINITE) != 0) {
          BigDecimal current = largeValues[group];
          if (current == null) {
            current = BigDecimal.valueOf(unscaledValues[group], scales[group]);
          }
          if (function == Operation.AggregateFunction.SUM) {
            value = current.add(value);
          } else if (isCurrentKept(current.compareTo(value))) {
            value = current;
          }
        }
        flags[group] |= HAS_FINITE;
        largeValues[group] = value;
      }
    }
  }

  /** Of equal values, PostgreSQL keeps the later one. */
  private boolean isCurrentKept(int comparison) {
    return function == Operation.AggregateFunction.MIN ? comparison < 0 : comparison > 0;
  }

  /** PostgreSQL orders -Infinity, then the finite values, then Infinity, then NaN. */
  private @Nullable String findSpecialResult(byte groupFlags) {
    boolean hasFinite = (groupFlags & HAS_FINITE) != 0;
    boolean hasNan = (groupFlags & HAS_NAN) != 0;
    boolean hasPositive = (groupFlags & HAS_POSITIVE_INFINITY) != 0;
    boolean hasNegative = (groupFlags & HAS_NEGATIVE_INFINITY) != 0;
    if (function == Operation.AggregateFunction.MIN) {
      if (hasNegative || hasFinite) {
        return hasNegative ? "-Infinity" : null;
      }
      return hasPositive ? "Infinity" : hasNan ? "NaN" : null;
    }
    boolean isSum = function == Operation.AggregateFunction.SUM;
    if (hasNan || (isSum && hasPositive && hasNegative)) {
      return "NaN";
    }
    return hasPositive ? "Infinity" : hasNegative && (isSum || !hasFinite) ? "-Infinity" : null;
  }
}
