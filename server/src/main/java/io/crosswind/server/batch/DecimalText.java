package io.crosswind.server.batch;

import io.crosswind.server.value.Decimals;

/** Parses and prints decimals of up to 18 digits without allocation. Not thread-safe. */
public final class DecimalText {
  /** A sign, 19 digits, a leading zero and a decimal point. */
  private static final int MAX_LENGTH = 22;

  private static final int MAX_DIGIT_COUNT = 18;

  private final byte[] buffer = new byte[MAX_LENGTH];
  private long unscaledValue;
  private int scale;

  /** Returns whether the value is a short decimal that prints back as exactly the same bytes. */
  public boolean parseValue(TextColumn column, int row) {
    byte[] bytes = column.getBytes();
    int start = column.getOffset(row);
    int end = column.getOffset(row + 1);
    boolean isNegative = start < end && bytes[start] == '-';
    if (isNegative) {
      start++;
    }
    long value = 0;
    int pointIndex = end;
    for (int index = start; index < end; index++) {
      int digit = bytes[index] - '0';
      if (digit >= 0 && digit <= 9) {
        value = 10 * value + digit;
      } else if (bytes[index] == '.' && pointIndex == end && index + 1 < end) {
        pointIndex = index;
      } else {
        return false;
      }
    }
    int integerDigitCount = pointIndex - start;
    scale = Math.max(0, end - pointIndex - 1);
    unscaledValue = isNegative ? -value : value;
    return integerDigitCount > 0
        && integerDigitCount + scale <= MAX_DIGIT_COUNT
        && (bytes[start] != '0' || integerDigitCount == 1)
        && !(isNegative && value == 0);
  }

  public long getUnscaledValue() {
    return unscaledValue;
  }

  public int getScale() {
    return scale;
  }

  /** Returns {@code value * 10^digitCount}, and throws ArithmeticException on overflow. */
  public static long addDigits(long value, int digitCount) {
    return Math.multiplyExact(value, Decimals.getPowerOfTen(digitCount));
  }

  public void writeValue(long value, int valueScale, BatchBuilder output, int column) {
    output.setValue(column, buffer, 0, Decimals.print(value, valueScale, buffer, 0));
  }
}
