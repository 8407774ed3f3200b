package io.crosswind.server.value;

import io.crosswind.planner.error.QueryException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** The text, order and range checks of {@code real} and {@code double precision}. */
public final class Floats {
  public static final int MAX_TEXT_LENGTH = 25;

  private Floats() {}

  /** Returns a long that sorts as PostgreSQL sorts {@code value}: -0 equals 0, and NaN is last. */
  public static long toSortableBits(double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    return bits ^ ((bits >> 63) >>> 1);
  }

  public static double add(double left, double right) {
    return checkOverflow(left + right, left, right);
  }

  public static double multiply(double left, double right) {
    double product = checkOverflow(left * right, left, right);
    if (product == 0 && left != 0 && right != 0) {
      throw createUnderflow();
    }
    return product;
  }

  public static double divide(double left, double right) {
    if (right == 0 && !Double.isNaN(left)) {
      throw ValueErrors.createDivisionByZero();
    }
    double quotient = checkOverflow(left / right, left, 0);
    if (quotient == 0 && left != 0 && !Double.isInfinite(right)) {
      throw createUnderflow();
    }
    return quotient;
  }

  /** Rounds to the precision of {@code real}. */
  public static double narrow(double value) {
    double narrowed = checkOverflow((float) value, value, 0);
    if (narrowed == 0 && value != 0) {
      throw createUnderflow();
    }
    return narrowed;
  }

  /** Returns the shortest text that identifies {@code value}; {@code isReal} selects the type. */
  public static String format(double value, boolean isReal) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    String sign = Math.copySign(1, value) < 0 ? "-" : "";
    if (value == 0) {
      return sign + "0";
    }
    BigDecimal shortest = findShortestDecimal(Math.abs(value), isReal).stripTrailingZeros();
    int exponent = shortest.precision() - shortest.scale() - 1;
    if (exponent >= -4 && exponent < (isReal ? 6 : 15)) {
      return sign + shortest.toPlainString();
    }
    return sign
        + shortest.scaleByPowerOfTen(-exponent).toPlainString()
        + (exponent < 0 ? "e-" : "e+")
        + (Math.abs(exponent) < 10 ? "0" : "")
        + Math.abs(exponent);
  }

  /**
   * Java's shortest text differs from PostgreSQL's in two cases: it may lie exactly between two
   * large values, and it has two digits where one identifies a subnormal value.
   */
  private static BigDecimal findShortestDecimal(double value, boolean isReal) {
    if (isReal
        ? value >= Float.MIN_NORMAL && value < 0x1p24
        : value >= Double.MIN_NORMAL && value < 0x1p53) {
      return new BigDecimal(isReal ? Float.toString((float) value) : Double.toString(value));
    }
    var exact = new BigDecimal(value);
    double previous = isReal ? Math.nextDown((float) value) : Math.nextDown(value);
    BigDecimal lower = exact.add(new BigDecimal(previous)).divide(BigDecimal.TWO);
    BigDecimal upper =
        exact.add(
            new BigDecimal(isReal ? Math.ulp((float) value) : Math.ulp(value))
                .divide(BigDecimal.TWO));
    for (int digitCount = 1; ; digitCount++) {
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(digitCount, mode));
        if (candidate.compareTo(lower) > 0 && candidate.compareTo(upper) < 0) {
          return candidate;
        }
      }
    }
  }

  private static double checkOverflow(double result, double left, double right) {
    if (Double.isInfinite(result) && !Double.isInfinite(left) && !Double.isInfinite(right)) {
      throw ValueErrors.createNumericRangeError("value out of range: overflow");
    }
    return result;
  }

  private static QueryException createUnderflow() {
    return ValueErrors.createNumericRangeError("value out of range: underflow");
  }
}
