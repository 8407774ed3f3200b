package io.crosswind.server.value;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * The type {@code numeric} at any size. A value is a BigDecimal with a scale of 0 or more, or a
 * Double that is NaN or infinite.
 */
public final class Numerics {
  private static final int MAX_INTEGER_DIGIT_COUNT = 131_072;
  private static final int MAX_SCALE = 16_383;
  private static final int MAX_QUOTIENT_SCALE = 1_000;
  private static final int MIN_QUOTIENT_DIGIT_COUNT = 16;

  /** PostgreSQL stores groups of four decimal digits, which shows in the scale of a quotient. */
  private static final int GROUP_DIGIT_COUNT = 4;

  private Numerics() {}

  public static Number parse(String text) {
    if (text.equals("NaN") || text.endsWith("Infinity")) {
      return Double.valueOf(text);
    }
    return new BigDecimal(text);
  }

  public static String format(Number value) {
    return value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString();
  }

  /** NaN equals itself and exceeds every other value. */
  public static int compare(Number left, Number right) {
    return left instanceof BigDecimal first && right instanceof BigDecimal second
        ? first.compareTo(second)
        : Double.compare(toSignOrSpecial(left), toSignOrSpecial(right));
  }

  public static Number add(Number left, Number right) {
    if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
      return checkRange(first.add(second));
    }
    return toSignOrSpecial(left) + toSignOrSpecial(right);
  }

  public static Number subtract(Number left, Number right) {
    return add(left, negate(right));
  }

  public static Number negate(Number value) {
    if (value instanceof BigDecimal decimal) {
      return decimal.negate();
    }
    return -value.doubleValue();
  }

  public static Number multiply(Number left, Number right) {
    if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
      BigDecimal product = first.multiply(second);
      return checkRange(
          product.setScale(Math.min(product.scale(), MAX_SCALE), RoundingMode.HALF_UP));
    }
    return toSignOrSpecial(left) * toSignOrSpecial(right);
  }

  public static Number divide(Number left, Number right) {
    checkDivisor(left, right);
    if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
      return checkRange(
          first.divide(second, selectQuotientScale(first, second), RoundingMode.HALF_UP));
    }
    double quotient = toSignOrSpecial(left) / toSignOrSpecial(right);
    if (quotient == 0) {
      return BigDecimal.ZERO;
    }
    return quotient;
  }

  public static Number computeRemainder(Number left, Number right) {
    checkDivisor(left, right);
    if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
      return first
          .remainder(second)
          .setScale(Math.max(first.scale(), second.scale()), RoundingMode.UNNECESSARY);
    }
    if (left instanceof BigDecimal && Double.isInfinite(right.doubleValue())) {
      return left;
    }
    return Double.NaN;
  }

  /** A negative {@code scale} rounds to a power of ten. */
  public static Number round(Number value, int scale, RoundingMode mode) {
    if (value instanceof BigDecimal decimal) {
      return checkRange(decimal.setScale(scale, mode).setScale(Math.max(0, scale), mode));
    }
    return value;
  }

  /** Rounds and checks a value as a cast to {@code numeric(precision, scale)} does. */
  public static Number applyModifier(Number value, int precision, int scale) {
    Number rounded = round(value, scale, RoundingMode.HALF_UP);
    int digitCount = precision - scale;
    String problem;
    if (rounded instanceof BigDecimal decimal) {
      if (decimal.signum() == 0 || decimal.precision() - decimal.scale() <= digitCount) {
        return decimal;
      }
      problem =
          "must round to an absolute value less than "
              + (digitCount == 0 ? "1" : "10^" + digitCount);
    } else if (Double.isNaN(rounded.doubleValue())) {
      return rounded;
    } else {
      problem = "cannot hold an infinite value";
    }
    String detail = "A field with precision %d, scale %d %s.".formatted(precision, scale, problem);
    throw new QueryException(
        new QueryError(
            "22003", "numeric field overflow", detail, null, 0, 0, QueryError.Kind.PERMANENT));
  }

  /** Returns the scale of {@code dividend / divisor}, as PostgreSQL's {@code select_div_scale}. */
  public static int selectQuotientScale(BigDecimal dividend, BigDecimal divisor) {
    int weight = computeWeight(dividend) - computeWeight(divisor);
    if (computeFirstGroup(dividend) <= computeFirstGroup(divisor)) {
      weight--;
    }
    int scale = MIN_QUOTIENT_DIGIT_COUNT - weight * GROUP_DIGIT_COUNT;
    return Math.min(
        Math.max(scale, Math.max(dividend.scale(), divisor.scale())), MAX_QUOTIENT_SCALE);
  }

  private static int computeWeight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : Math.floorDiv(value.precision() - value.scale() - 1, GROUP_DIGIT_COUNT);
  }

  private static int computeFirstGroup(BigDecimal value) {
    return value.abs().scaleByPowerOfTen(-GROUP_DIGIT_COUNT * computeWeight(value)).intValue();
  }

  private static void checkDivisor(Number dividend, Number divisor) {
    if (toSignOrSpecial(divisor) == 0 && !Double.isNaN(toSignOrSpecial(dividend))) {
      throw ValueErrors.createDivisionByZero();
    }
  }

  private static double toSignOrSpecial(Number value) {
    return value instanceof BigDecimal decimal ? decimal.signum() : value.doubleValue();
  }

  private static BigDecimal checkRange(BigDecimal value) {
    if (value.precision() - value.scale() > MAX_INTEGER_DIGIT_COUNT) {
      throw ValueErrors.createNumericRangeError("value overflows numeric format");
    }
    return value;
  }
}
