package io.crosswind.server.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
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
      return text.startsWith("-")
          ? new Interval(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE)
          : new Interval(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);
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

  public Interval multiply(double factor) {
    return createFromFractions(months * factor, days * factor, (double) micros * factor);
  }

  public Interval divide(double divisor) {
    if (divisor == 0) {
      throw ValueErrors.createDivisionByZero();
    }
    return createFromFractions(months / divisor, days / divisor, (double) micros / divisor);
  }

  /** PostgreSQL has infinite intervals from version 17 on. Java only compares and moves them. */
  public Interval checkFinite() {
    if (isInfinite()) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED, "arithmetic on infinite intervals is not supported");
    }
    return this;
  }

  private boolean isInfinite() {
    return months == days
        && (months == Integer.MAX_VALUE || months == Integer.MIN_VALUE)
        && !DateTimes.isFinite(micros);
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
