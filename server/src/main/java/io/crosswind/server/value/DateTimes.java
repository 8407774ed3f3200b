package io.crosswind.server.value;

import com.google.common.math.LongMath;
import java.time.LocalDate;

/**
 * Dates as days and timestamps as microseconds since 2000-01-01, in the proleptic Gregorian
 * calendar. The extremes of a long stand for {@code infinity} and {@code -infinity}.
 */
public final class DateTimes {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  /** The days from 1970-01-01 to 2000-01-01. */
  public static final long EPOCH_DAY = 10_957;

  private static final long MIN_DATE = -2_451_545;
  private static final long END_DATE = 2_145_031_949;
  private static final long END_TIMESTAMP_DATE = 106_751_983;

  private DateTimes() {}

  public static boolean isFinite(long value) {
    return value != Long.MAX_VALUE && value != Long.MIN_VALUE;
  }

  public static LocalDate toLocalDate(long date) {
    return LocalDate.ofEpochDay(date + EPOCH_DAY);
  }

  public static long toDate(LocalDate date) {
    return date.toEpochDay() - EPOCH_DAY;
  }

  public static long convertToDate(long timestamp) {
    return isFinite(timestamp) ? Math.floorDiv(timestamp, MICROS_PER_DAY) : timestamp;
  }

  public static long convertToTimestamp(long date) {
    if (isFinite(date) && date >= END_TIMESTAMP_DATE) {
      throw ValueErrors.createDateTimeRangeError("date out of range for timestamp");
    }
    return convertForComparison(date);
  }

  /** Like {@link #convertToTimestamp}, but a later date exceeds every finite timestamp. */
  public static long convertForComparison(long date) {
    return isFinite(date) ? Math.min(date, END_TIMESTAMP_DATE) * MICROS_PER_DAY : date;
  }

  public static long addDays(long date, long dayCount) {
    if (!isFinite(date)) {
      return date;
    }
    if (date + dayCount < MIN_DATE || date + dayCount >= END_DATE) {
      throw ValueErrors.createDateTimeRangeError("date out of range");
    }
    return date + dayCount;
  }

  public static long subtractDates(long left, long right) {
    if (!isFinite(left) || !isFinite(right)) {
      throw ValueErrors.createDateTimeRangeError("cannot subtract infinite dates");
    }
    return left - right;
  }

  /** Returns the difference as a packed {@link Interval}. */
  public static long subtractTimestamps(long left, long right) {
    if (!isFinite(left) || !isFinite(right)) {
      throw ValueErrors.createDateTimeRangeError("cannot subtract infinite timestamps");
    }
    long difference = LongMath.saturatedSubtract(left, right);
    if (!isFinite(difference)) {
      throw ValueErrors.createDateTimeRangeError("interval out of range");
    }
    return difference;
  }

  /** Like {@link #subtractTimestamps}, up to PostgreSQL 15, where an overflow wraps around. */
  public static long subtractTimestampsWrapping(long left, long right) {
    return isFinite(left) && isFinite(right) && isFinite(left - right)
        ? left - right
        : subtractTimestamps(left, right);
  }

  /** Like {@link #subtractTimestamps}, from PostgreSQL 17 on, where the result may be infinite. */
  public static Interval subtractUnboundedTimestamps(long left, long right) {
    return isFinite(left) && isFinite(right)
        ? Interval.unpack(subtractTimestamps(left, right))
        : Interval.createInfinity(Long.compare(left, right));
  }

  /** Adds the months, the days and the time of {@code interval}, in that order. */
  public static long addInterval(long timestamp, Interval interval) {
    if (interval.getInfinitySign() != 0) {
      if (!isFinite(timestamp) && timestamp != interval.micros()) {
        throw ValueErrors.createDateTimeRangeError("timestamp out of range");
      }
      return interval.micros();
    }
    if (!isFinite(timestamp)) {
      return timestamp;
    }
    long date = Math.floorDiv(timestamp, MICROS_PER_DAY);
    if (interval.months() != 0) {
      date = checkTimestampDate(toDate(toLocalDate(date).plusMonths(interval.months())));
    }
    date = checkTimestampDate(date + interval.days());
    long start = date * MICROS_PER_DAY + Math.floorMod(timestamp, MICROS_PER_DAY);
    return checkTimestamp(LongMath.saturatedAdd(start, interval.micros()));
  }

  public static long checkTimestamp(long timestamp) {
    checkTimestampDate(Math.floorDiv(timestamp, MICROS_PER_DAY));
    return timestamp;
  }

  private static long checkTimestampDate(long date) {
    if (date < MIN_DATE || date >= END_TIMESTAMP_DATE) {
      throw ValueErrors.createDateTimeRangeError("timestamp out of range");
    }
    return date;
  }
}
