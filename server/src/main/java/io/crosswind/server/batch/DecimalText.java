package io.crosswind.server.batch;

import java.util.stream.LongStream;

/** Parses and prints decimals of up to 18 digits without allocation. Not thread-safe. */
public final class DecimalText {
  /** A sign, 19 digits, a leading zero and a decimal point. */
  private static final int MAX_LENGTH = 22;

  private static final int MAX_DIGIT_COUNT = 18;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGIT_COUNT + 1).toArray();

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
    return Math.multiplyExact(value, POWERS_OF_TEN[digitCount]);
  }

  public void writeValue(long value, int valueScale, BatchBuilder output, int column) {
    output.setValue(column, buffer, 0, printValue(value, valueScale, buffer, 0));
  }

  /** Prints {@code value / 10^valueScale} at {@code offset}, and returns the offset after it. */
  static int printValue(long value, int valueScale, byte[] target, int offset) {
    int start = offset;
    if (value < 0) {
      target[start++] = '-';
    }
    // The negative range includes the magnitude of every long.
    long rest = value < 0 ? value : -value;
    int digitCount = valueScale + 1;
    while (digitCount <= MAX_DIGIT_COUNT && rest <= -POWERS_OF_TEN[digitCount]) {
      digitCount++;
    }
    int end = start + digitCount + (valueScale > 0 ? 1 : 0);
    int pointIndex = valueScale > 0 ? end - valueScale - 1 : -1;
    for (int index = end - 1; index >= start; index--) {
      if (index == pointIndex) {
        target[index] = '.';
      } else {
        long quotient = rest / 10;
        target[index] = (byte) ('0' + (quotient * 10 - rest));
        rest = quotient;
      }
    }
    return end;
  }
}
