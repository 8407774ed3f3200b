package io.crosswind.server.engine.expression;

import com.google.common.primitives.Longs;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumnBuilder;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Floats;
import io.crosswind.server.value.Interval;
import io.crosswind.server.value.Numerics;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies strict functions to vectors, in their word form or value by value. */
public final class Words {
  /** A decimal may have 131,072 digits, which a batch must not hold for each of its rows. */
  private static final long MAX_LARGE_DIGIT_COUNT = 16 << 20;

  private Words() {}

  /** {@code type} must always fit into a word. */
  public static long[] readWords(ColumnVector vector, VectorType type) {
    return ((LongVector) Vectors.convert(vector, type)).getValues();
  }

  /** {@code decimals} has been converted to {@code DECIMAL}, and {@code row} is not NULL. */
  public static Number readNumeric(ColumnVector decimals, int row) {
    return switch (decimals) {
      case LongVector words -> Decimals.toBigDecimal(words.getValues()[row]);
      default -> Numerics.parse(Objects.requireNonNull(decimals.toText().getString(row)));
    };
  }

  /** {@code intervals} has been converted to {@code INTERVAL}, and {@code row} is not NULL. */
  public static Interval readInterval(ColumnVector intervals, int row) {
    return switch (intervals) {
      case LongVector words -> Interval.unpack(words.getValues()[row]);
      default -> Interval.parse(Objects.requireNonNull(intervals.toText().getString(row)));
    };
  }

  /** Calls {@code function} for the rows that are not in {@code nulls}. */
  public static LongVector createWords(
      VectorType type, int rowCount, BitSet nulls, IntToLongFunction function) {
    long[] values = new long[rowCount];
    for (int start = nulls.nextClearBit(0); start < rowCount; ) {
      int nextNull = nulls.nextSetBit(start);
      int end = nextNull < 0 ? rowCount : nextNull;
      for (int row = start; row < end; row++) {
        values[row] = function.applyAsLong(row);
      }
      start = nulls.nextClearBit(end);
    }
    return new LongVector(type, values, nulls);
  }

  /** Calls {@code exact} only for the rows for which {@code packed} returns NOT_PACKED. */
  public static ColumnVector createDecimals(
      int rowCount, BitSet nulls, IntToLongFunction packed, IntFunction<Number> exact) {
    LongVector words = createWords(VectorType.DECIMAL, rowCount, nulls, packed);
    long[] values = words.getValues();
    @Nullable Number[] large = new Number[0];
    long digitCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (values[row] == Decimals.NOT_PACKED) {
        Number value = exact.apply(row);
        values[row] = Decimals.pack(value);
        if (values[row] == Decimals.NOT_PACKED) {
          large = large.length == 0 ? new Number[rowCount] : large;
          large[row] = value;
          digitCount +=
              value instanceof BigDecimal decimal
                  ? Math.max(decimal.precision(), decimal.scale())
                  : 0;
          if (digitCount > MAX_LARGE_DIGIT_COUNT) {
            throw new QueryException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the numeric values of one batch exceed %d digits"
                    .formatted(MAX_LARGE_DIGIT_COUNT));
          }
        }
      }
    }
    if (large.length == 0) {
      return words;
    }
    var text = new TextColumnBuilder(rowCount);
    for (int row = 0; row < rowCount; row++) {
      Number value = large[row];
      text.addString(
          nulls.get(row)
              ? null
              : Numerics.format(value == null ? Decimals.toBigDecimal(values[row]) : value));
    }
    return text.build();
  }

  public static ColumnVector createDecimals(int rowCount, BitSet nulls, IntFunction<Number> exact) {
    return createDecimals(rowCount, nulls, _ -> Decimals.NOT_PACKED, exact);
  }

  /** {@code function} may be called twice for a row. */
  public static ColumnVector createIntervals(
      int rowCount, BitSet nulls, IntFunction<Interval> function) {
    LongVector words =
        createWords(VectorType.INTERVAL, rowCount, nulls, row -> function.apply(row).pack());
    return Longs.contains(words.getValues(), Interval.NOT_PACKED)
        ? Vectors.createFromText(
            VectorType.OPAQUE,
            rowCount,
            row -> nulls.get(row) ? null : function.apply(row).format())
        : words;
  }

  static LongVector mapWords(
      ColumnVector operand,
      VectorType operandType,
      VectorType resultType,
      LongUnaryOperator function) {
    long[] values = readWords(operand, operandType);
    return createWords(
        resultType, values.length, operand.getNulls(), row -> function.applyAsLong(values[row]));
  }

  /** {@code packed} may return NOT_PACKED, upon which {@code exact} computes the value. */
  public static ColumnVector mapDecimals(
      ColumnVector operand, LongUnaryOperator packed, UnaryOperator<Number> exact) {
    ColumnVector decimals = Vectors.convert(operand, VectorType.DECIMAL);
    return createDecimals(
        decimals.getRowCount(),
        decimals.getNulls(),
        row ->
            decimals instanceof LongVector words
                ? packed.applyAsLong(words.getValues()[row])
                : Decimals.NOT_PACKED,
        row -> exact.apply(readNumeric(decimals, row)));
  }

  static LongVector mapFloats(
      ColumnVector operand,
      VectorType operandType,
      VectorType resultType,
      DoubleUnaryOperator function) {
    return mapWords(
        operand,
        operandType,
        resultType,
        word -> toFloatWord(function.applyAsDouble(Double.longBitsToDouble(word)), resultType));
  }

  /** Rounds to the precision of {@code type}. */
  public static long toFloatWord(double value, VectorType type) {
    return Double.doubleToLongBits(type == VectorType.FLOAT4 ? Floats.narrow(value) : value);
  }

  static BitSet uniteNulls(ColumnVector first, ColumnVector second) {
    if (first.getNulls().isEmpty() || second.getNulls().isEmpty()) {
      return first.getNulls().isEmpty() ? second.getNulls() : first.getNulls();
    }
    var nulls = new BitSet();
    nulls.or(first.getNulls());
    nulls.or(second.getNulls());
    return nulls;
  }
}
