package io.crosswind.server.engine.expression;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.value.DateTimes;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Numerics;
import io.crosswind.server.value.ValueErrors;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Conversions among numbers, among dates and timestamps in UTC, and to text. */
public final class Casts {
  private static final Pattern NUMERIC_MODIFIER = Pattern.compile("numeric\\((\\d+),(-?\\d+)\\)");

  /** The significant digits that PostgreSQL keeps when it converts a float to a decimal. */
  private static final MathContext FLOAT4_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  private static final MathContext FLOAT8_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private Casts() {}

  static UnaryOperator<ColumnVector> createCast(VectorType source, ValueType targetType) {
    VectorType target = VectorType.of(targetType);
    return switch (target) {
      case INTEGER -> createIntegerCast(source, IntegerType.of(targetType));
      case DECIMAL -> {
        Matcher modifier = NUMERIC_MODIFIER.matcher(targetType.name());
        if (!modifier.matches()) {
          yield operand -> castToDecimal(operand, source);
        }
        int precision = Integer.parseInt(modifier.group(1));
        int scale = Integer.parseInt(modifier.group(2));
        yield operand -> applyModifier(castToDecimal(operand, source), precision, scale);
      }
      case FLOAT4, FLOAT8 -> operand -> castToFloat(operand, source, target);
      case DATE ->
          operand ->
              source == target
                  ? operand
                  : Words.mapWords(operand, source, target, DateTimes::convertToDate);
      case TIMESTAMP, TIMESTAMPTZ ->
          operand ->
              Words.mapWords(
                  operand,
                  source,
                  target,
                  source == VectorType.DATE ? DateTimes::convertToTimestamp : word -> word);
      default ->
          source == VectorType.PADDED_TEXT ? TextFunctions::removePadding : ColumnVector::toText;
    };
  }

  static ColumnVector castToFloat(ColumnVector operand, VectorType source, VectorType target) {
    boolean isReal = target == VectorType.FLOAT4;
    if (source.isFloat()) {
      return Words.mapFloats(operand, source, target, value -> value);
    }
    if (source == VectorType.INTEGER) {
      return Words.mapWords(
          operand,
          source,
          target,
          word -> Double.doubleToLongBits(isReal ? (double) (float) word : (double) word));
    }
    ColumnVector decimals = Vectors.convert(operand, VectorType.DECIMAL);
    return Words.createWords(
        target,
        decimals.getRowCount(),
        decimals.getNulls(),
        row ->
            Double.doubleToLongBits(
                !isReal && decimals instanceof LongVector words
                    ? Decimals.toDouble(words.getValues()[row])
                    : convertToFloat(Words.readNumeric(decimals, row), isReal)));
  }

  private static double convertToFloat(Number value, boolean isReal) {
    double converted = isReal ? value.floatValue() : value.doubleValue();
    if (value instanceof BigDecimal decimal
        && (Double.isInfinite(converted) || (converted == 0 && decimal.signum() != 0))) {
      throw ValueErrors.createNumericRangeError(
          "\"%s\" is out of range for type %s"
              .formatted(decimal.toPlainString(), isReal ? "real" : "double precision"));
    }
    return converted;
  }

  private static UnaryOperator<ColumnVector> createIntegerCast(
      VectorType source, IntegerType width) {
    if (source == VectorType.DECIMAL) {
      return operand -> {
        ColumnVector decimals = Vectors.convert(operand, source);
        return Words.createWords(
            VectorType.INTEGER,
            decimals.getRowCount(),
            decimals.getNulls(),
            row ->
                width.checkRange(
                    decimals instanceof LongVector words
                        ? Decimals.getUnscaled(Decimals.round(words.getValues()[row], 0))
                        : roundNumeric(Words.readNumeric(decimals, row), width)));
      };
    }
    return operand ->
        Words.mapWords(
            operand,
            source,
            VectorType.INTEGER,
            source.isFloat()
                ? word -> roundFloat(Double.longBitsToDouble(word), width)
                : width::checkRange);
  }

  private static long roundNumeric(Number value, IntegerType width) {
    if (!(value instanceof BigDecimal decimal)) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot convert %s to %s"
              .formatted(Double.isNaN(value.doubleValue()) ? "NaN" : "infinity", width.getName()));
    }
    BigInteger rounded = decimal.setScale(0, RoundingMode.HALF_UP).unscaledValue();
    if (rounded.bitLength() >= Long.SIZE) {
      throw width.createRangeError();
    }
    return rounded.longValue();
  }

  private static long roundFloat(double value, IntegerType width) {
    double rounded = Math.rint(value);
    if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
      throw width.createRangeError();
    }
    return width.checkRange((long) rounded);
  }

  public static ColumnVector castToDecimal(ColumnVector operand, VectorType source) {
    if (source == VectorType.DECIMAL) {
      return operand;
    }
    long[] words = Words.readWords(operand, source);
    if (source == VectorType.INTEGER) {
      return Words.createDecimals(
          words.length,
          operand.getNulls(),
          row -> Decimals.pack(words[row], 0),
          row -> BigDecimal.valueOf(words[row]));
    }
    return Words.createDecimals(
        words.length,
        operand.getNulls(),
        row ->
            convertToNumeric(
                Double.longBitsToDouble(words[row]),
                source == VectorType.FLOAT4 ? FLOAT4_DIGITS : FLOAT8_DIGITS));
  }

  private static Number convertToNumeric(double value, MathContext digits) {
    if (!Double.isFinite(value)) {
      return value;
    }
    BigDecimal rounded = new BigDecimal(value, digits).stripTrailingZeros();
    return rounded.setScale(Math.max(0, rounded.scale()), RoundingMode.UNNECESSARY);
  }

  private static ColumnVector applyModifier(ColumnVector decimals, int precision, int scale) {
    return Words.mapDecimals(
        decimals,
        word -> {
          long rounded = Decimals.round(word, scale);
          return Decimals.countDigits(Math.abs(Decimals.getUnscaled(rounded))) <= precision
              ? rounded
              : Decimals.NOT_PACKED;
        },
        value -> Numerics.applyModifier(value, precision, scale));
  }
}
