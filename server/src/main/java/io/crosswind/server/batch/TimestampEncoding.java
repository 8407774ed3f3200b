package io.crosswind.server.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.crosswind.server.value.Decimals;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * ISO dates and timestamps of the form {@code 2027-01-31[ 23:59:59[.ffffff][+HH]]}, as a
 * mixed-radix number, a fraction and a zone offset. The number needs no calendar.
 */
final class TimestampEncoding implements TextEncoding {
  private static final byte[] TEMPLATE = "0000-00-00 00:00:00".getBytes(US_ASCII);
  private static final int DATE_LENGTH = 10;
  private static final int[] FIELD_OFFSETS = {0, 2, 5, 8, 11, 14, 17};
  private static final int[] FIELD_RADIXES = {100, 100, 13, 32, 24, 60, 60};
  private static final int DATE_FIELD_COUNT = 4;
  private static final int FRACTION_UNITS = 1_000_000;

  /** A zone is 0 if absent, 1 + HH for +HH, and this + HH for -HH. */
  private static final int NEGATIVE_ZONE_BASE = 101;

  @Override
  public @Nullable Consumer<SectionWriter> tryEncode(TextColumn column, int[] rows) {
    byte[] bytes = column.getBytes();
    boolean isDate = column.getLength(rows[0]) == DATE_LENGTH;
    if (parseFields(bytes, column.getOffset(rows[0]), column.getLength(rows[0]), isDate) < 0) {
      return null;
    }
    long[] numbers = new long[rows.length];
    long[] fractions = new long[rows.length];
    long[] zones = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      int start = column.getOffset(rows[index]);
      int end = column.getOffset(rows[index] + 1);
      numbers[index] = parseFields(bytes, start, end - start, isDate);
      if (numbers[index] < 0) {
        return null;
      }
      int position = start + (isDate ? DATE_LENGTH : TEMPLATE.length);
      if (end - position >= 3 && (bytes[end - 3] == '+' || bytes[end - 3] == '-')) {
        int hours = parseTwoDigits(bytes, end - 2);
        zones[index] = hours < 0 ? -1 : hours + (bytes[end - 3] == '+' ? 1 : NEGATIVE_ZONE_BASE);
        end -= 3;
      }
      fractions[index] = parseFraction(bytes, position, end);
      if (fractions[index] < 0 || zones[index] < 0) {
        return null;
      }
    }
    return writer -> {
      writer.writeLong(isDate ? DATE_LENGTH : TEMPLATE.length);
      List.of(numbers, fractions, zones).forEach(writer::writeLongs);
    };
  }

  @Override
  public void decodeValues(SectionReader reader, byte[] bytes, int[] ends) {
    int templateLength = reader.readInt();
    long[] numbers = reader.readLongs(ends.length);
    long[] fractions = reader.readLongs(ends.length);
    long[] zones = reader.readLongs(ends.length);
    int end = 0;
    for (int index = 0; index < ends.length; index++) {
      System.arraycopy(TEMPLATE, 0, bytes, end, templateLength);
      printFields(numbers[index], templateLength == DATE_LENGTH, bytes, end);
      end += templateLength;
      int fraction = (int) fractions[index];
      if (fraction != 0) {
        bytes[end++] = '.';
        for (; fraction != 0; fraction = fraction * 10 % FRACTION_UNITS) {
          bytes[end++] = (byte) ('0' + fraction * 10 / FRACTION_UNITS);
        }
      }
      int zone = (int) zones[index];
      if (zone != 0) {
        bytes[end] = (byte) (zone < NEGATIVE_ZONE_BASE ? '+' : '-');
        Decimals.printTwoDigits((zone - 1) % 100, bytes, end + 1);
        end += 3;
      }
      ends[index] = end;
    }
  }

  /** Returns the mixed-radix number, or -1 if the text does not start like the template. */
  private static long parseFields(byte[] bytes, int start, int length, boolean isDate) {
    if (length < (isDate ? DATE_LENGTH : TEMPLATE.length)) {
      return -1;
    }
    long number = 0;
    for (int field = 0; field < (isDate ? DATE_FIELD_COUNT : FIELD_OFFSETS.length); field++) {
      int offset = FIELD_OFFSETS[field];
      int value = parseTwoDigits(bytes, start + offset);
      if (value < 0
          || value >= FIELD_RADIXES[field]
          || (field >= 2 && bytes[start + offset - 1] != TEMPLATE[offset - 1])) {
        return -1;
      }
      number = number * FIELD_RADIXES[field] + value;
    }
    return number;
  }

  /** The radixes are literals, because division by a constant is several times faster. */
  private static void printFields(long number, boolean isDate, byte[] bytes, int start) {
    int date = (int) (isDate ? number : number / (24 * 60 * 60));
    Decimals.printTwoDigits(date / (100 * 13 * 32), bytes, start);
    Decimals.printTwoDigits(date / (13 * 32) % 100, bytes, start + 2);
    Decimals.printTwoDigits(date / 32 % 13, bytes, start + 5);
    Decimals.printTwoDigits(date % 32, bytes, start + 8);
    if (!isDate) {
      int time = (int) (number % (24 * 60 * 60));
      Decimals.printTwoDigits(time / (60 * 60), bytes, start + 11);
      Decimals.printTwoDigits(time / 60 % 60, bytes, start + 14);
      Decimals.printTwoDigits(time % 60, bytes, start + 17);
    }
  }

  /** Returns microseconds, or -1 unless the text is empty or a point and digits that end in 1-9. */
  private static int parseFraction(byte[] bytes, int start, int end) {
    if (start == end) {
      return 0;
    }
    if (bytes[start] != '.' || end - start < 2 || bytes[end - 1] == '0') {
      return -1;
    }
    int fraction = 0;
    int unit = FRACTION_UNITS;
    for (int index = start + 1; index < end; index++) {
      int digit = bytes[index] - '0';
      unit /= 10;
      if (digit < 0 || digit > 9 || unit == 0) {
        return -1;
      }
      fraction += digit * unit;
    }
    return fraction;
  }

  private static int parseTwoDigits(byte[] bytes, int offset) {
    int tens = bytes[offset] - '0';
    int ones = bytes[offset + 1] - '0';
    return tens < 0 || tens > 9 || ones < 0 || ones > 9 ? -1 : 10 * tens + ones;
  }
}
