package io.crosswind.server.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.LongStream;

/** Parses and prints decimals of up to 18 digits without allocation. Not thread-safe. */
public final class DecimalText {
  /** A sign, 19 digits, a leading zero and a decimal point. */
  private static final int MAX_LENGTH = 22;

  private static final int MAX_DIGIT_COUNT = 18;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGIT_COUNT + 1).toArray();

  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final short[] DIGIT_PAIRS = createDigitPairs();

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
    int index = end;
    if (valueScale > 0) {
      for (; index > end - valueScale; index--) {
        target[index - 1] = (byte) ('0' - rest % 10);
        rest /= 10;
      }
      target[--index] = '.';
    }
    for (; index - start >= 2; index -= 2) {
      printTwoDigits((int) -(rest % 100), target, index - 2);
      rest /= 100;
    }
    if (index > start) {
      target[start] = (byte) ('0' - rest);
    }
    return end;
  }

  /** Prints a {@code value} of 0 to 99 with its leading zero. */
  static void printTwoDigits(int value, byte[] target, int offset) {
    SHORTS.set(target, offset, DIGIT_PAIRS[value]);
  }

  private static short[] createDigitPairs() {
    short[] pairs = new short[100];
    for (int value = 0; value < pairs.length; value++) {
      pairs[value] = (short) (('0' + value / 10) << 8 | ('0' + value % 10));
    }
    return pairs;
  }
}
