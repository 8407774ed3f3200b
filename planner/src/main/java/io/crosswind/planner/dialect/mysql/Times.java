package io.crosswind.planner.dialect.mysql;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts the ISO text of dates and timestamps. A time with a zone is taken in UTC. */
final class Times {
  /** The years 1 to 9999, which both PostgreSQL and MySQL have. */
  static final BigDecimal MIN_SECONDS = toSeconds(LocalDate.of(1, 1, 1).atStartOfDay());

  static final BigDecimal END_SECONDS = toSeconds(LocalDate.of(10_000, 1, 1).atStartOfDay());

  private static final Pattern TIME_PATTERN =
      Pattern.compile(
          "(\\d{4,5})-(\\d\\d)-(\\d\\d)(?: (\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,6})?)(?:([-+])(\\d+)(?::(\\d\\d))?(?::(\\d\\d))?)?)?( BC)?");

  private Times() {}

  /** Returns empty for an infinity, and for a year of more than five digits. */
  static Optional<LocalDateTime> parseTime(String text) {
    Matcher match = TIME_PATTERN.matcher(text);
    if (!match.matches()) {
      return Optional.empty();
    }
    int year = parseGroup(match, 1);
    long offsetSeconds =
        3_600L * parseGroup(match, 6) + 60L * parseGroup(match, 7) + parseGroup(match, 8);
    return Optional.of(
        LocalDate.of(
                match.group(9) == null ? year : 1 - year,
                parseGroup(match, 2),
                parseGroup(match, 3))
            .atTime(match.group(4) == null ? LocalTime.MIDNIGHT : LocalTime.parse(match.group(4)))
            .plusSeconds("-".equals(match.group(5)) ? offsetSeconds : -offsetSeconds));
  }

  static boolean isInRange(LocalDateTime time) {
    return time.getYear() >= 1 && time.getYear() <= 9_999;
  }

  static String formatTime(LocalDateTime time) {
    return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time).replace('T', ' ');
  }

  static BigDecimal toSeconds(LocalDateTime time) {
    return BigDecimal.valueOf(time.toEpochSecond(ZoneOffset.UTC))
        .add(BigDecimal.valueOf(time.getLong(ChronoField.MICRO_OF_SECOND), 6));
  }

  static LocalDateTime fromSeconds(BigDecimal seconds) {
    BigDecimal whole = seconds.setScale(0, RoundingMode.FLOOR);
    return LocalDateTime.ofEpochSecond(
        whole.longValueExact(),
        seconds.subtract(whole).movePointRight(9).intValue(),
        ZoneOffset.UTC);
  }

  private static int parseGroup(Matcher match, int group) {
    return match.group(group) == null ? 0 : Integer.parseInt(match.group(group));
  }
}
