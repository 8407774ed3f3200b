package io.crosswind.server.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import io.crosswind.planner.error.QueryException;
import java.math.BigDecimal;
import java.util.List;
import java.util.StringJoiner;

/**
 * A value of the type {@code interval}. One without months, whose time is under a day and has the
 * sign of its days, packs into its total microseconds. Differences of timestamps have that form.
 */
public record Interval(int months, int days, long micros) {
  public static final long NOT_PACKED = Long.MIN_VALUE;
  public static final int MAX_PACKED_TEXT_LENGTH = 34;

  /** PostgreSQL has these two values from version 17 on. */
  public static final Interval POSITIVE_INFINITY =
      new Interval(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);

  public static final Interval NEGATIVE_INFINITY =
      new Interval(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE);

  private static final int DAYS_PER_MONTH = 30;
  private static final int SECONDS_PER_DAY = 86_400;

  public static Interval unpack(long packed) {
    return new Interval(
        0, (int) (packed / DateTimes.MICROS_PER_DAY), packed % DateTimes.MICROS_PER_DAY);
  }

  public long pack() {
    boolean isPackable =
        months == 0
            && micros / DateTimes.MICROS_PER_DAY == 0
            && Long.signum(micros) * Integer.signum(days) >= 0
            && Math.abs((long) days) < Long.MAX_VALUE / DateTimes.MICROS_PER_DAY;
    return isPackable ? days * DateTimes.MICROS_PER_DAY + micros : NOT_PACKED;
  }

  /** Parses PostgreSQL's output, such as {@code -1 years -2 mons +3 days 04:05:06.7}. */
  public static Interval parse(String text) {
    if (text.endsWith("infinity")) {
      return text.startsWith("-") ? NEGATIVE_INFINITY : POSITIVE_INFINITY;
    }
    List<String> words = Splitter.on(' ').splitToList(text);
    int months = 0;
    int days = 0;
    for (int index = 0; index + 1 < words.size(); index += 2) {
      int count = Integer.parseInt(words.get(index));
      switch (words.get(index + 1).charAt(0)) {
        case 'y' -> months += 12 * count;
        case 'm' -> months += count;
        default -> days = count;
      }
    }
    return new Interval(months, days, words.size() % 2 == 0 ? 0 : parseTime(words.getLast()));
  }

  public String format() {
    if (isInfinite()) {
      return micros < 0 ? "-infinity" : "infinity";
    }
    var text = new StringJoiner(" ");
    int[] counts = {months / 12, months % 12, days};
    List<String> units = List.of(" year", " mon", " day");
    String plusSign = "";
    for (int index = 0; index < counts.length; index++) {
      int count = counts[index];
      if (count != 0) {
        text.add((count > 0 ? plusSign : "") + count + units.get(index) + (count == 1 ? "" : "s"));
        plusSign = count < 0 ? "+" : "";
      }
    }
    if (micros != 0 || text.length() == 0) {
      byte[] time = new byte[MAX_PACKED_TEXT_LENGTH];
      text.add(
          (micros < 0 ? "-" : plusSign)
              + new String(time, 0, DateTimeText.printTime(micros, time, 0), US_ASCII));
    }
    return text.toString();
  }

  /** Returns the whole days by which intervals compare, with 30 days to a month. */
  public long getSpanDays() {
    return (long) DAYS_PER_MONTH * months + days + Math.floorDiv(micros, DateTimes.MICROS_PER_DAY);
  }

  /** Returns the rest of the span after {@link #getSpanDays}. */
  public long getSpanMicros() {
    return Math.floorMod(micros, DateTimes.MICROS_PER_DAY);
  }

  public Interval add(Interval other) {
    if (isInfinite() || other.isInfinite()) {
      return createInfinity(getInfinitySign() + other.getInfinitySign());
    }
    try {
      return new Interval(
          Math.addExact(months, other.months),
          Math.addExact(days, other.days),
          Math.addExact(micros, other.micros));
    } catch (ArithmeticException _) {
      throw createRangeError();
    }
  }

  public Interval subtract(Interval other) {
    if (isInfinite() || other.isInfinite()) {
      return createInfinity(getInfinitySign() - other.getInfinitySign());
    }
    try {
      return new Interval(
          Math.subtractExact(months, other.months),
          Math.subtractExact(days, other.days),
          Math.subtractExact(micros, other.micros));
    } catch (ArithmeticException _) {
      throw createRangeError();
    }
  }

  public Interval negate() {
    return new Interval(0, 0, 0).subtract(this);
  }

  /** Like {@link #multiply}, from PostgreSQL 17 on, where an infinite factor is valid. */
  public Interval multiplyUnbounded(double factor) {
    if (Double.isInfinite(factor) && !isInfinite()) {
      return createInfinity(
          factor * Long.signum(getSpanDays() == 0 ? getSpanMicros() : getSpanDays()));
    }
    return multiply(factor);
  }

  public Interval multiply(double factor) {
    if (isInfinite()) {
      return createInfinity(getInfinitySign() * factor);
    }
    return createFromFractions(months * factor, days * factor, (double) micros * factor);
  }

  public Interval divide(double divisor) {
    if (divisor == 0) {
      throw ValueErrors.createDivisionByZero();
    }
    if (isInfinite()) {
      return createInfinity(Double.isInfinite(divisor) ? 0 : getInfinitySign() * divisor);
    }
    return createFromFractions(months / divisor, days / divisor, (double) micros / divisor);
  }

  /** Returns 1 for {@code infinity}, -1 for {@code -infinity}, and 0 for a finite interval. */
  public int getInfinitySign() {
    return isInfinite() ? Long.signum(micros) : 0;
  }

  /** A {@code sign} of 0 or NaN stands for an undefined result, which is out of range. */
  static Interval createInfinity(double sign) {
    if (sign == 0 || Double.isNaN(sign)) {
      throw createRangeError();
    }
    return sign > 0 ? POSITIVE_INFINITY : NEGATIVE_INFINITY;
  }

  private boolean isInfinite() {
    return !DateTimes.isFinite(micros) && (equals(POSITIVE_INFINITY) || equals(NEGATIVE_INFINITY));
  }

  /** Carries fractions of months into days, and fractions of days into time, as PostgreSQL does. */
  private static Interval createFromFractions(double months, double days, double micros) {
    if (!(Math.abs(months) < 0x1p31 && Math.abs(days) < 0x1p31)) {
      throw createRangeError();
    }
    double carriedDays = roundToMicros((months - (int) months) * DAYS_PER_MONTH);
    double seconds =
        roundToMicros((days - (int) days + carriedDays - (int) carriedDays) * SECONDS_PER_DAY);
    int extraDays = (int) (seconds / SECONDS_PER_DAY);
    double time = Math.rint(micros + (seconds - (double) extraDays * SECONDS_PER_DAY) * 1e6);
    if (!(time >= -0x1p63 && time < 0x1p63)) {
      throw createRangeError();
    }
    return new Interval((int) months, (int) days + extraDays + (int) carriedDays, (long) time);
  }

  private static double roundToMicros(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  private static long parseTime(String time) {
    List<String> fields = Splitter.on(':').splitToList(time);
    long micros =
        Math.abs(Long.parseLong(fields.get(0))) * DateTimes.MICROS_PER_HOUR
            + Long.parseLong(fields.get(1)) * DateTimes.MICROS_PER_MINUTE
            + new BigDecimal(fields.get(2)).movePointRight(6).longValue();
    return time.startsWith("-") ? -micros : micros;
  }

  private static QueryException createRangeError() {
    return ValueErrors.createDateTimeRangeError("interval out of range");
  }
}
