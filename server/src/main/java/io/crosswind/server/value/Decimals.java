package io.crosswind.server.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.util.stream.LongStream;

/**
 * Decimals packed into a long: the unscaled value in the upper 59 bits and the scale in the lower
 * 5. An operation whose result does not fit returns {@link #NOT_PACKED}; see {@link Numerics}.
 */
public final class Decimals {
  public static final long NOT_PACKED = -1;
  public static final int MAX_SCALE = 18;

  /** A sign, 19 digits, a leading zero and a decimal point. */
  public static final int MAX_TEXT_LENGTH = 22;

  private static final int SCALE_BIT_COUNT = 5;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_SCALE + 1).toArray();
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final short[] DIGIT_PAIRS = createDigitPairs();

  private Decimals() {}

  public static long pack(long unscaled, int scale) {
    long shifted = unscaled << SCALE_BIT_COUNT;
    return shifted >> SCALE_BIT_COUNT == unscaled && scale <= MAX_SCALE
        ? shifted | scale
        : NOT_PACKED;
  }

  public static long pack(Number value) {
    return value instanceof BigDecimal decimal
            && decimal.precision() <= MAX_SCALE
            && decimal.scale() >= 0
        ? pack(decimal.unscaledValue().longValue(), decimal.scale())
        : NOT_PACKED;
  }

  public static long getUnscaled(long packed) {
    return packed >> SCALE_BIT_COUNT;
  }

  public static int getScale(long packed) {
    return (int) packed & ((1 << SCALE_BIT_COUNT) - 1);
  }

  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns the number of digits of a {@code magnitude} below 10^18, which is 0 for 0. */
  public static int countDigits(long magnitude) {
    int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >>> 12;
    return magnitude >= POWERS_OF_TEN[estimate] ? estimate + 1 : estimate;
  }

  public static BigDecimal toBigDecimal(long packed) {
    return BigDecimal.valueOf(getUnscaled(packed), getScale(packed));
  }

  public static long add(long left, long right) {
    if (getScale(left) == getScale(right)) {
      return pack(getUnscaled(left) + getUnscaled(right), getScale(left));
    }
    int scale = Math.max(getScale(left), getScale(right));
    long scaledLeft = round(left, scale);
    long scaledRight = round(right, scale);
    return scaledLeft == NOT_PACKED || scaledRight == NOT_PACKED
        ? NOT_PACKED
        : pack(getUnscaled(scaledLeft) + getUnscaled(scaledRight), scale);
  }

  public static long negate(long packed) {
    return pack(-getUnscaled(packed), getScale(packed));
  }

  public static long subtract(long left, long right) {
    long negated = negate(right);
    return negated == NOT_PACKED ? NOT_PACKED : add(left, negated);
  }

  public static long multiply(long left, long right) {
    return packProduct(getUnscaled(left), getUnscaled(right), getScale(left) + getScale(right));
  }

  /** Rounds half away from zero, or appends zeros, to {@code scale} digits. */
  public static long round(long packed, int scale) {
    if (scale < 0 || scale > MAX_SCALE) {
      return NOT_PACKED;
    }
    long unscaled = getUnscaled(packed);
    int addedDigitCount = scale - getScale(packed);
    if (addedDigitCount >= 0) {
      return packProduct(unscaled, POWERS_OF_TEN[addedDigitCount], scale);
    }
    long divisor = POWERS_OF_TEN[-addedDigitCount];
    return pack((unscaled + Long.signum(unscaled) * (divisor / 2)) / divisor, scale);
  }

  public static int compare(long left, long right) {
    int scaleDifference = getScale(left) - getScale(right);
    if (scaleDifference == 0) {
      return Long.compare(left, right);
    }
    return scaleDifference < 0
        ? compareProduct(getUnscaled(left), POWERS_OF_TEN[-scaleDifference], getUnscaled(right))
        : -compareProduct(getUnscaled(right), POWERS_OF_TEN[scaleDifference], getUnscaled(left));
  }

  /** Returns the nearest double. */
  public static double toDouble(long packed) {
    long unscaled = getUnscaled(packed);
    // Both operands are exact, so the quotient is rounded once.
    return Math.abs(unscaled) < 1L << 53
        ? (double) unscaled / (double) POWERS_OF_TEN[getScale(packed)]
        : toBigDecimal(packed).doubleValue();
  }

  /** Parses the text of a {@code numeric} in {@code bytes[start, end)}. */
  public static long parse(byte[] bytes, int start, int end) {
    boolean isNegative = bytes[start] == '-';
    long value = 0;
    int scale = 0;
    for (int index = isNegative ? start + 1 : start; index < end; index++) {
      int digit = bytes[index] - '0';
      if (digit >= 0 && digit <= 9 && value < POWERS_OF_TEN[MAX_SCALE - 1]) {
        value = 10 * value + digit;
      } else if (bytes[index] == '.') {
        scale = end - index - 1;
      } else {
        return NOT_PACKED;
      }
    }
    return pack(isNegative ? -value : value, scale);
  }

  /** Parses the text of a {@code bigint} in {@code bytes[start, end)}. */
  public static long parseInteger(byte[] bytes, int start, int end) {
    boolean isNegative = bytes[start] == '-';
    long value = 0;
    for (int index = isNegative ? start + 1 : start; index < end; index++) {
      int digit = bytes[index] - '0';
      if (digit < 0 || digit > 9) {
        throw new NumberFormatException(
            "not an integer: " + new String(bytes, start, end - start, UTF_8));
      }
      value = 10 * value + digit;
    }
    return isNegative ? -value : value;
  }

  /** Prints {@code unscaled / 10^scale} at {@code offset}, and returns the offset after it. */
  public static int print(long unscaled, int scale, byte[] target, int offset) {
    int start = offset;
    if (unscaled < 0) {
      target[start++] = '-';
    }
    // The negative range includes the magnitude of every long.
    long rest = unscaled < 0 ? unscaled : -unscaled;
    int digitCount =
        Math.max(scale + 1, rest <= -POWERS_OF_TEN[MAX_SCALE] ? MAX_SCALE + 1 : countDigits(-rest));
    int end = start + digitCount + (scale > 0 ? 1 : 0);
    int index = end;
    if (scale > 0) {
      for (; index > end - scale; index--) {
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
  public static void printTwoDigits(int value, byte[] target, int offset) {
    SHORTS.set(target, offset, DIGIT_PAIRS[value]);
  }

  private static long packProduct(long left, long right, int scale) {
    long product = left * right;
    return Math.multiplyHigh(left, right) == product >> 63 ? pack(product, scale) : NOT_PACKED;
  }

  private static int compareProduct(long value, long factor, long other) {
    long product = value * factor;
    return Math.multiplyHigh(value, factor) == product >> 63
        ? Long.compare(product, other)
        : Long.signum(value);
  }

  private static short[] createDigitPairs() {
    short[] pairs = new short[100];
    for (int value = 0; value < pairs.length; value++) {
      pairs[value] = (short) (('0' + value / 10) << 8 | ('0' + value % 10));
    }
    return pairs;
  }
}
