package io.crosswind.planner.constant;

import com.google.common.primitives.Doubles;
import java.time.LocalDate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Maps the text of a value to a number that preserves its order, for interpolation in histograms.
 * The mapping is approximate: it ignores time zones and collations, and so serves estimates only.
 */
public enum ValueScale {
  NUMBER,
  /** Seconds since 1970. */
  TIME,
  TEXT;

  public static final double SECONDS_PER_DAY = 86_400;

  private static final Pattern INTERVAL_PART =
      Pattern.compile("([+-]?\\d{1,9}) (year|mon|day)s?|([+-]?)(\\d{1,9}):(\\d\\d):(\\d\\d)");
  private static final double DAYS_PER_MONTH = 30.4375;
  private static final Pattern NUMBER_TYPE =
      Pattern.compile("smallint|integer|bigint|real|double precision|oid|numeric(\\(.*\\))?");
  private static final Pattern ISO_TIME =
      Pattern.compile("(\\d{4})-(\\d\\d)-(\\d\\d)(?:[ T](\\d\\d):(\\d\\d):(\\d\\d))?");

  public static ValueScale ofType(String typeName) {
    if (typeName.equals("date") || typeName.startsWith("timestamp")) {
      return TIME;
    }
    return NUMBER_TYPE.matcher(typeName).matches() ? NUMBER : TEXT;
  }

  /** Returns NaN if {@code text} is not a finite value of this scale, and always for text. */
  double parseValue(String text) {
    return switch (this) {
      case NUMBER -> {
        Double number = Doubles.tryParse(text);
        yield number == null || number.isInfinite() ? Double.NaN : number;
      }
      case TIME -> parseTime(text);
      case TEXT -> Double.NaN;
    };
  }

  private static double parseTime(String text) {
    Matcher matcher = ISO_TIME.matcher(text);
    if (!matcher.lookingAt()) {
      return Double.NaN;
    }
    LocalDate date =
        LocalDate.of(Integer.parseInt(matcher.group(1)), 1, 1)
            .plusMonths(Long.parseLong(matcher.group(2)) - 1)
            .plusDays(Long.parseLong(matcher.group(3)) - 1);
    double seconds = (double) date.toEpochDay() * SECONDS_PER_DAY;
    if (matcher.group(4) != null) {
      seconds +=
          Integer.parseInt(matcher.group(4)) * 3600.0
              + Integer.parseInt(matcher.group(5)) * 60.0
              + Integer.parseInt(matcher.group(6));
    }
    return seconds;
  }

  /** Parses the {@code postgres} interval style; returns NaN for any other. */
  static double parseInterval(String text) {
    Matcher matcher = INTERVAL_PART.matcher(text);
    double seconds = 0;
    boolean hasPart = false;
    while (matcher.find()) {
      hasPart = true;
      if (matcher.group(1) != null) {
        double unitDays =
            switch (matcher.group(2)) {
              case "year" -> 12 * DAYS_PER_MONTH;
              case "mon" -> DAYS_PER_MONTH;
              default -> 1;
            };
        seconds += Math.rint(Double.parseDouble(matcher.group(1)) * unitDays) * SECONDS_PER_DAY;
      } else {
        seconds +=
            (matcher.group(3).equals("-") ? -1 : 1)
                * (Double.parseDouble(matcher.group(4)) * 3600
                    + Double.parseDouble(matcher.group(5)) * 60
                    + Double.parseDouble(matcher.group(6)));
      }
    }
    return hasPart ? seconds : Double.NaN;
  }
}
