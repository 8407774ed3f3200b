package io.crosswind.server.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.LocalDate;

/** The ISO text of the values of {@link DateTimes}. */
public final class DateTimeText {
  public static final int MAX_TEXT_LENGTH = 36;

  private static final byte[] NEGATIVE_INFINITY = "-infinity".getBytes(US_ASCII);

  private DateTimeText() {}

  public static long parseDate(byte[] bytes, int start, int end) {
    if (bytes[end - 1] == 'y') {
      return bytes[start] == '-' ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    int index = start;
    int year = 0;
    while (bytes[index] != '-') {
      year = 10 * year + bytes[index++] - '0';
    }
    return DateTimes.toDate(
        LocalDate.of(
            bytes[end - 1] == 'C' ? 1 - year : year,
            parseTwoDigits(bytes, index + 1),
            parseTwoDigits(bytes, index + 4)));
  }

  /** Parses a timestamp, and converts it to UTC if it has an offset. */
  public static long parseTimestamp(byte[] bytes, int start, int end) {
    long date = parseDate(bytes, start, end);
    if (!DateTimes.isFinite(date)) {
      return date;
    }
    int index = start + "2000-01-01".length();
    while (bytes[index] != ' ') {
      index++;
    }
    long seconds = parseSeconds(bytes, index, end);
    index += " 00:00:00".length();
    long micros = 0;
    if (index < end && bytes[index] == '.') {
      index++;
      for (int unit = 100_000; index < end && bytes[index] >= '0'; unit /= 10) {
        micros += (long) unit * (bytes[index++] - '0');
      }
    }
    if (index < end && bytes[index] != ' ') {
      seconds -= (bytes[index] == '-' ? -1 : 1) * parseSeconds(bytes, index, end);
    }
    return date * DateTimes.MICROS_PER_DAY + seconds * DateTimes.MICROS_PER_SECOND + micros;
  }

  /** Prints at {@code offset}, and returns the offset after the text. */
  public static int printDate(long date, byte[] target, int offset) {
    if (!DateTimes.isFinite(date)) {
      return printInfinity(date, target, offset);
    }
    LocalDate fields = DateTimes.toLocalDate(date);
    return printEra(fields, target, printFields(fields, target, offset));
  }

  /** Prints at {@code offset}, with the offset of UTC if {@code hasZone}. */
  public static int printTimestamp(long timestamp, boolean hasZone, byte[] target, int offset) {
    if (!DateTimes.isFinite(timestamp)) {
      return printInfinity(timestamp, target, offset);
    }
    LocalDate fields = DateTimes.toLocalDate(DateTimes.convertToDate(timestamp));
    int end = printFields(fields, target, offset);
    target[end] = ' ';
    end = printTime(Math.floorMod(timestamp, DateTimes.MICROS_PER_DAY), target, end + 1);
    if (hasZone) {
      end = printField('+', 0, target, end);
    }
    return printEra(fields, target, end);
  }

  /** Prints the magnitude of {@code micros} as hours, minutes and seconds. */
  static int printTime(long micros, byte[] target, int offset) {
    long seconds = Math.abs(micros / DateTimes.MICROS_PER_SECOND);
    int end = offset + 2;
    if (seconds < 100 * 3600) {
      Decimals.printTwoDigits((int) seconds / 3600, target, offset);
    } else {
      end = Decimals.print(seconds / 3600, 0, target, offset);
    }
    int secondOfHour = (int) (seconds % 3600);
    end =
        printField(':', secondOfHour % 60, target, printField(':', secondOfHour / 60, target, end));
    int fraction = Math.abs((int) (micros % DateTimes.MICROS_PER_SECOND));
    if (fraction != 0) {
      end = printField('.', fraction / 10_000, target, end);
      Decimals.printTwoDigits(fraction / 100 % 100, target, end);
      Decimals.printTwoDigits(fraction % 100, target, end + 2);
      end += 4;
      while (target[end - 1] == '0') {
        end--;
      }
    }
    return end;
  }

  /** Parses {@code HH[:MM[:SS]]} after the separator at {@code start}. */
  private static long parseSeconds(byte[] bytes, int start, int end) {
    long seconds = 3600L * parseTwoDigits(bytes, start + 1);
    if (start + 3 < end && bytes[start + 3] == ':') {
      seconds += 60L * parseTwoDigits(bytes, start + 4);
      if (start + 6 < end && bytes[start + 6] == ':') {
        seconds += parseTwoDigits(bytes, start + 7);
      }
    }
    return seconds;
  }

  private static int parseTwoDigits(byte[] bytes, int offset) {
    return 10 * (bytes[offset] - '0') + bytes[offset + 1] - '0';
  }

  private static int printFields(LocalDate date, byte[] target, int offset) {
    int year = date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
    int end = offset + 4;
    if (year < 10_000) {
      Decimals.printTwoDigits(year / 100, target, offset);
      Decimals.printTwoDigits(year % 100, target, offset + 2);
    } else {
      end = Decimals.print(year, 0, target, offset);
    }
    return printField(
        '-', date.getDayOfMonth(), target, printField('-', date.getMonthValue(), target, end));
  }

  private static int printField(char separator, int value, byte[] target, int offset) {
    target[offset] = (byte) separator;
    Decimals.printTwoDigits(value, target, offset + 1);
    return offset + 3;
  }

  private static int printEra(LocalDate date, byte[] target, int offset) {
    if (date.getYear() > 0) {
      return offset;
    }
    target[offset] = ' ';
    target[offset + 1] = 'B';
    target[offset + 2] = 'C';
    return offset + 3;
  }

  private static int printInfinity(long value, byte[] target, int offset) {
    int start = value < 0 ? 0 : 1;
    System.arraycopy(NEGATIVE_INFINITY, start, target, offset, NEGATIVE_INFINITY.length - start);
    return offset + NEGATIVE_INFINITY.length - start;
  }
}
