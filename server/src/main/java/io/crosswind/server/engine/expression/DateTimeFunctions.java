package io.crosswind.server.engine.expression;

import com.google.common.math.LongMath;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.plan.JavaFunction;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.value.DateTimes;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Interval;
import io.crosswind.server.value.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.BitSet;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** Arithmetic, truncation and fields of dates, timestamps in UTC, and intervals. */
final class DateTimeFunctions {
  private static final int MIN_CHECKED_DIFFERENCE_VERSION = 16;
  private static final int MIN_INFINITE_INTERVAL_VERSION = 17;
  private static final int FRACTION_SCALE = 6;
  private static final long SECONDS_PER_DAY = 86_400;

  /** A year has 365.25 days in the epoch of an interval. */
  private static final long SECONDS_PER_YEAR = 31_557_600;

  /** The fields that are infinite for an infinite value. The others are NULL. */
  private static final Set<String> MONOTONIC_FIELDS = Set.of("year", "isoyear", "epoch");

  private interface IntervalScaling {
    Interval scaleInterval(Interval interval, double factor);
  }

  private DateTimeFunctions() {}

  static BinaryOperator<ColumnVector> createArithmetic(
      JavaFunction function, Scalar.Call call, int postgresVersion) {
    boolean hasInfiniteIntervals = postgresVersion >= MIN_INFINITE_INTERVAL_VERSION;
    VectorType left = VectorType.of(call.arguments().getFirst().type());
    VectorType right = VectorType.of(call.arguments().getLast().type());
    VectorType result = VectorType.of(call.type());
    boolean isSubtraction = function == JavaFunction.SUBTRACT;
    if (result == VectorType.INTEGER) {
      return NumberFunctions.combineWords(call, DateTimes::subtractDates);
    }
    if (result == VectorType.DATE) {
      return NumberFunctions.combineWords(
          call,
          left == VectorType.DATE
              ? (date, days) -> DateTimes.addDays(date, isSubtraction ? -days : days)
              : (days, date) -> DateTimes.addDays(date, days));
    }
    if (result != VectorType.INTERVAL) {
      return left == VectorType.INTERVAL
          ? (intervals, times) -> addIntervals(times, right, intervals, false, result)
          : (times, intervals) -> addIntervals(times, left, intervals, isSubtraction, result);
    }
    if (left.isDateOrTimestamp()) {
      return hasInfiniteIntervals
          ? (first, second) -> subtractUnboundedTimestamps(first, second, left)
          : NumberFunctions.combineWords(
              call,
              postgresVersion >= MIN_CHECKED_DIFFERENCE_VERSION
                  ? DateTimes::subtractTimestamps
                  : DateTimes::subtractTimestampsWrapping);
    }
    if (left == right) {
      return (first, second) ->
          combineIntervals(first, second, isSubtraction ? Interval::subtract : Interval::add);
    }
    IntervalScaling multiplication =
        hasInfiniteIntervals ? Interval::multiplyUnbounded : Interval::multiply;
    IntervalScaling scaling = function == JavaFunction.DIVIDE ? Interval::divide : multiplication;
    return left == VectorType.INTERVAL
        ? (intervals, factors) -> scaleIntervals(intervals, factors, scaling)
        : (factors, intervals) -> scaleIntervals(intervals, factors, scaling);
  }

  private static ColumnVector subtractUnboundedTimestamps(
      ColumnVector first, ColumnVector second, VectorType type) {
    long[] left = Words.readWords(first, type);
    long[] right = Words.readWords(second, type);
    return Words.createIntervals(
        left.length,
        Words.uniteNulls(first, second),
        row -> DateTimes.subtractUnboundedTimestamps(left[row], right[row]));
  }

  static ColumnVector negateIntervals(ColumnVector operand) {
    ColumnVector intervals = Vectors.convert(operand, VectorType.INTERVAL);
    return Words.createIntervals(
        intervals.getRowCount(),
        intervals.getNulls(),
        row -> Words.readInterval(intervals, row).negate());
  }

  static UnaryOperator<ColumnVector> createTruncation(String unit, VectorType type) {
    LongUnaryOperator truncation =
        switch (unit) {
          case "year" -> truncateDate(date -> date.withDayOfYear(1));
          case "quarter" ->
              truncateDate(
                  date -> LocalDate.of(date.getYear(), date.getMonth().firstMonthOfQuarter(), 1));
          case "month" -> truncateDate(date -> date.withDayOfMonth(1));
          case "week" -> truncateDate(date -> date.minusDays(date.getDayOfWeek().getValue() - 1L));
          case "day" -> time -> time - Math.floorMod(time, DateTimes.MICROS_PER_DAY);
          case "hour" -> time -> time - Math.floorMod(time, DateTimes.MICROS_PER_HOUR);
          case "minute" -> time -> time - Math.floorMod(time, DateTimes.MICROS_PER_MINUTE);
          default -> time -> time - Math.floorMod(time, DateTimes.MICROS_PER_SECOND);
        };
    return operand ->
        Words.mapWords(
            operand,
            type,
            type,
            time -> DateTimes.isFinite(time) ? truncation.applyAsLong(time) : time);
  }

  /** {@code extract} returns a decimal, and {@code date_part} a float. */
  static UnaryOperator<ColumnVector> createExtraction(
      String field, VectorType type, VectorType resultType) {
    if (type == VectorType.INTERVAL) {
      return operand -> extractFromIntervals(field, Vectors.convert(operand, type), resultType);
    }
    boolean hasFraction =
        type != VectorType.DATE && (field.equals("epoch") || field.equals("second"));
    if (hasFraction && resultType == VectorType.FLOAT8) {
      return operand -> extractFloatSeconds(field, operand, type);
    }
    LongUnaryOperator extractor =
        type == VectorType.DATE ? createDateExtractor(field) : createTimestampExtractor(field);
    int scale = hasFraction ? FRACTION_SCALE : 0;
    return operand -> {
      long[] words = Words.readWords(operand, type);
      ColumnVector decimals =
          Words.createDecimals(
              words.length,
              findNullFields(field, words, operand.getNulls()),
              row ->
                  DateTimes.isFinite(words[row])
                      ? Decimals.pack(extractor.applyAsLong(words[row]), scale)
                      : Decimals.NOT_PACKED,
              row -> computeLargeField(words[row], extractor, scale));
      return resultType == VectorType.DECIMAL
          ? decimals
          : Casts.castToFloat(decimals, VectorType.DECIMAL, resultType);
    };
  }

  private static Number computeLargeField(long word, LongUnaryOperator extractor, int scale) {
    if (!DateTimes.isFinite(word)) {
      return Long.signum(word) * Double.POSITIVE_INFINITY;
    }
    // Only an epoch is this large, and its microseconds may exceed a long.
    BigDecimal seconds =
        BigDecimal.valueOf(word, scale).add(BigDecimal.valueOf(extractor.applyAsLong(0), scale));
    if (extractor.applyAsLong(word) < Long.MAX_VALUE) {
      return seconds;
    }
    // PostgreSQL then divides them as numerics, which keeps fewer digits.
    var quotient =
        (BigDecimal)
            Numerics.divide(
                seconds.movePointRight(scale), BigDecimal.valueOf(DateTimes.MICROS_PER_SECOND));
    return quotient.setScale(scale, RoundingMode.HALF_UP);
  }

  private static ColumnVector extractFloatSeconds(
      String field, ColumnVector operand, VectorType type) {
    long[] words = Words.readWords(operand, type);
    long epochMicros = DateTimes.EPOCH_DAY * DateTimes.MICROS_PER_DAY;
    return Words.createWords(
        VectorType.FLOAT8,
        words.length,
        findNullFields(field, words, operand.getNulls()),
        row -> {
          long time = words[row];
          double seconds;
          if (!DateTimes.isFinite(time)) {
            seconds = Long.signum(time) * Double.POSITIVE_INFINITY;
          } else if (field.equals("epoch")) {
            seconds =
                (time < Long.MAX_VALUE - epochMicros
                        ? (double) (time + epochMicros)
                        : (double) time + (double) epochMicros)
                    / 1e6;
          } else {
            long wholeSeconds =
                Math.floorMod(time, DateTimes.MICROS_PER_MINUTE) / DateTimes.MICROS_PER_SECOND;
            seconds =
                (double) wholeSeconds
                    + (double) Math.floorMod(time, DateTimes.MICROS_PER_SECOND) / 1e6;
          }
          return Double.doubleToLongBits(seconds);
        });
  }

  private static BitSet findNullFields(String field, long[] words, BitSet operandNulls) {
    if (MONOTONIC_FIELDS.contains(field)) {
      return operandNulls;
    }
    var nulls = new BitSet();
    nulls.or(operandNulls);
    for (int row = 0; row < words.length; row++) {
      if (!DateTimes.isFinite(words[row])) {
        nulls.set(row);
      }
    }
    return nulls;
  }

  private static LongUnaryOperator createDateExtractor(String field) {
    return switch (field) {
      case "year" -> date -> skipYearZero(DateTimes.toLocalDate(date).getYear());
      case "isoyear" ->
          date -> skipYearZero(DateTimes.toLocalDate(date).get(IsoFields.WEEK_BASED_YEAR));
      case "quarter" -> date -> (DateTimes.toLocalDate(date).getMonthValue() + 2L) / 3;
      case "month" -> date -> DateTimes.toLocalDate(date).getMonthValue();
      case "week" -> date -> DateTimes.toLocalDate(date).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "day" -> date -> DateTimes.toLocalDate(date).getDayOfMonth();
      case "doy" -> date -> DateTimes.toLocalDate(date).getDayOfYear();
      // 2000-01-01 is a Saturday.
      case "dow" -> date -> Math.floorMod(date + 6, 7);
      case "isodow" -> date -> Math.floorMod(date + 5, 7) + 1L;
      default -> date -> (date + DateTimes.EPOCH_DAY) * SECONDS_PER_DAY;
    };
  }

  /** The extractor of {@code second} and {@code epoch} returns microseconds. */
  private static LongUnaryOperator createTimestampExtractor(String field) {
    return switch (field) {
      case "hour" ->
          time -> Math.floorMod(time, DateTimes.MICROS_PER_DAY) / DateTimes.MICROS_PER_HOUR;
      case "minute" ->
          time -> Math.floorMod(time, DateTimes.MICROS_PER_HOUR) / DateTimes.MICROS_PER_MINUTE;
      case "second" -> time -> Math.floorMod(time, DateTimes.MICROS_PER_MINUTE);
      case "epoch" ->
          time -> LongMath.saturatedAdd(time, DateTimes.EPOCH_DAY * DateTimes.MICROS_PER_DAY);
      default -> createDateExtractor(field).compose(DateTimes::convertToDate);
    };
  }

  /** The minute of an infinite interval is NULL, and its other fields are infinite. */
  private static ColumnVector extractFromIntervals(
      String field, ColumnVector intervals, VectorType resultType) {
    ColumnVector fields = extractFromFiniteIntervals(field, intervals, resultType);
    if (intervals instanceof LongVector) {
      return fields;
    }
    TextColumn texts = fields.toText();
    return Vectors.createFromText(
        resultType,
        texts.getRowCount(),
        row -> {
          int sign =
              intervals.isNull(row) ? 0 : Words.readInterval(intervals, row).getInfinitySign();
          if (sign == 0) {
            return texts.getString(row);
          }
          return field.equals("minute") ? null : Double.toString(sign * Double.POSITIVE_INFINITY);
        });
  }

  private static ColumnVector extractFromFiniteIntervals(
      String field, ColumnVector intervals, VectorType resultType) {
    int rowCount = intervals.getRowCount();
    if (!field.equals("epoch")) {
      ToLongFunction<Interval> extractor =
          switch (field) {
            case "day" -> Interval::days;
            case "hour" -> interval -> interval.micros() / DateTimes.MICROS_PER_HOUR;
            default -> interval -> interval.micros() / DateTimes.MICROS_PER_MINUTE % 60;
          };
      return Words.createWords(
          resultType,
          rowCount,
          intervals.getNulls(),
          row -> {
            long value = extractor.applyAsLong(Words.readInterval(intervals, row));
            return resultType == VectorType.DECIMAL
                ? Decimals.pack(value, 0)
                : Double.doubleToLongBits((double) value);
          });
    }
    if (resultType == VectorType.FLOAT8) {
      return Words.createWords(
          resultType,
          rowCount,
          intervals.getNulls(),
          row -> {
            Interval interval = Words.readInterval(intervals, row);
            double seconds = (double) interval.micros() / 1e6;
            for (long part : splitCalendarSeconds(interval)) {
              seconds += (double) part;
            }
            return Double.doubleToLongBits(seconds);
          });
    }
    return Words.createDecimals(
        rowCount,
        intervals.getNulls(),
        row ->
            intervals instanceof LongVector words
                ? Decimals.pack(words.getValues()[row], FRACTION_SCALE)
                : Decimals.NOT_PACKED,
        row -> {
          Interval interval = Words.readInterval(intervals, row);
          return BigDecimal.valueOf(interval.micros(), FRACTION_SCALE)
              .add(BigDecimal.valueOf(LongStream.of(splitCalendarSeconds(interval)).sum()));
        });
  }

  /** Returns the seconds of the years, the months and the days. */
  private static long[] splitCalendarSeconds(Interval interval) {
    return new long[] {
      SECONDS_PER_YEAR * (interval.months() / 12),
      30 * SECONDS_PER_DAY * (interval.months() % 12),
      SECONDS_PER_DAY * interval.days()
    };
  }

  private static long skipYearZero(int year) {
    return year > 0 ? year : year - 1L;
  }

  private static LongUnaryOperator truncateDate(UnaryOperator<LocalDate> truncation) {
    return time ->
        DateTimes.checkTimestamp(
            DateTimes.toDate(truncation.apply(DateTimes.toLocalDate(DateTimes.convertToDate(time))))
                * DateTimes.MICROS_PER_DAY);
  }

  private static ColumnVector addIntervals(
      ColumnVector times,
      VectorType type,
      ColumnVector operand,
      boolean isSubtraction,
      VectorType resultType) {
    long[] words = Words.readWords(times, type);
    IntFunction<Interval> intervals = createIntervalReader(operand);
    return Words.createWords(
        resultType,
        words.length,
        Words.uniteNulls(times, operand),
        row ->
            DateTimes.addInterval(
                type == VectorType.DATE ? DateTimes.convertToTimestamp(words[row]) : words[row],
                isSubtraction ? intervals.apply(row).negate() : intervals.apply(row)));
  }

  private static ColumnVector combineIntervals(
      ColumnVector first, ColumnVector second, BinaryOperator<Interval> operator) {
    IntFunction<Interval> left = createIntervalReader(first);
    IntFunction<Interval> right = createIntervalReader(second);
    return Words.createIntervals(
        first.getRowCount(),
        Words.uniteNulls(first, second),
        row -> operator.apply(left.apply(row), right.apply(row)));
  }

  private static ColumnVector scaleIntervals(
      ColumnVector operand, ColumnVector factors, IntervalScaling scaling) {
    IntFunction<Interval> intervals = createIntervalReader(operand);
    long[] words = Words.readWords(factors, VectorType.FLOAT8);
    return Words.createIntervals(
        words.length,
        Words.uniteNulls(operand, factors),
        row -> scaling.scaleInterval(intervals.apply(row), Double.longBitsToDouble(words[row])));
  }

  /** Parses a constant such as {@code 1 mon}, which does not fit into a word, only once. */
  private static IntFunction<Interval> createIntervalReader(ColumnVector operand) {
    ColumnVector intervals = Vectors.convert(operand, VectorType.INTERVAL);
    if (intervals instanceof TextColumn text && TextFunctions.isConstant(text)) {
      Interval constant = Words.readInterval(text, 0);
      return _ -> constant;
    }
    return row -> Words.readInterval(intervals, row);
  }
}
