package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.TextColumnBuilder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.LongBinaryOperator;

/**
 * A list of printed numbers at two characters a byte. PostgreSQL converts it with {@code
 * decode(..., 'hex')}, because each character is mapped to a hexadecimal digit.
 */
final class Nibbles {
  private static final int SEPARATOR = 0xa;
  private static final int MINUS = 0xb;
  private static final int NULL = 0xc;
  private static final int ESCAPE = 0xf;

  /** In a list of times, these stand for a separator after six or three zeros. */
  private static final int MILLION_SEPARATOR = 0xd;

  private static final int THOUSAND_SEPARATOR = 0xf;

  /** Precedes a time that is not the difference from the one before. */
  private static final int ABSOLUTE = 0xe;

  /** The character of each nibble that stands for one. */
  private static final byte[] CHARACTERS = {
    '0', '1', '2', '3', '4', '5', '6', '7', '8', '9', 0, '-', 0, '.', 'e'
  };

  /** The text of {@link #ESCAPE} and the nibble after it, by that nibble. */
  private static final List<String> ESCAPED_TEXTS = List.of("Infinity", "NaN", "+");

  private final byte[] bytes;
  private int position;

  /** Reads from the byte at {@code offset} on. */
  Nibbles(byte[] bytes, int offset) {
    this.bytes = bytes;
    position = 2 * offset;
  }

  /**
   * Returns the SQL that encodes an integer array, each element as its XOR with the one before.
   * Unlike a difference, that cannot overflow.
   */
  static String formatIntegerEncoder(String arraySql) {
    return formatDecodeCall(
        ("SELECT replace(string_agg(coalesce((x # coalesce(y, 0))::text, 'c'), 'a'), '-', 'b') h"
                + " FROM (SELECT unnest(%1$s) x, unnest(NULL::int8 || trim_array(%1$s, 1)) y) u")
            .formatted(arraySql));
  }

  /** Returns the SQL that encodes an array of small integers, each as it is. */
  static String formatCodeEncoder(String arraySql) {
    return formatDecodeCall("SELECT array_to_string(%s, 'a', 'c') h OFFSET 0".formatted(arraySql));
  }

  /**
   * Returns the SQL that encodes an array of dates or timestamps, each as its difference from the
   * one before. Within one century, that cannot overflow, and a {@code float8} has it to the
   * microsecond. Any other value is sent as its binary form.
   */
  static String formatTimeEncoder(String arraySql, VectorType type) {
    String typeName = type.name().toLowerCase(Locale.ROOT);
    boolean isDate = type == VectorType.DATE;
    return formatDecodeCall(
        ("SELECT replace(replace(replace(string_agg(CASE WHEN x BETWEEN %4$s AND y BETWEEN %4$s"
                + " THEN (%5$s)::text ELSE coalesce('e' || ('x' || encode(%2$s_send(x), 'hex'))::%3$s, 'c')"
                + " END, 'a'), '-', 'b'), '000000a', 'd'), '000a', 'f') h"
                + " FROM (SELECT unnest(%1$s) x, unnest(NULL::%2$s || trim_array(%1$s, 1)) y) u")
            .formatted(
                arraySql,
                typeName,
                isDate ? "bit(32)::int4" : "bit(64)::int8",
                "'1980-01-01' AND '2080-01-01'",
                isDate ? "x - y" : "(date_part('epoch', x - y) * 1e6)::int8"));
  }

  /** Returns the SQL that encodes an array of {@code numeric} or floats. */
  static String formatNumberEncoder(String arraySql) {
    String text = "array_to_string(%s, 'a', 'c')".formatted(arraySql);
    for (int index = 0; index < ESCAPED_TEXTS.size(); index++) {
      text = "replace(%s, '%s', 'f%d')".formatted(text, ESCAPED_TEXTS.get(index), index);
    }
    return formatDecodeCall(
        "SELECT replace(replace(%s, '-', 'b'), '.', 'd') h OFFSET 0".formatted(text));
  }

  /** Reads what {@link #formatIntegerEncoder} has encoded. */
  LongVector readIntegers(int count) {
    return readWords(VectorType.INTEGER, count, (previous, value) -> previous ^ value);
  }

  /** Reads what {@link #formatCodeEncoder} has encoded. */
  LongVector readCodes(int count) {
    return readWords(VectorType.INTEGER, count, (_, value) -> value);
  }

  /** Reads what {@link #formatTimeEncoder} has encoded. */
  LongVector readTimes(VectorType type, int count) {
    LongVector times = readWords(type, count, Long::sum);
    if (type == VectorType.DATE) {
      long[] days = times.getValues();
      Arrays.setAll(days, index -> BinaryValues.widenDate((int) days[index]));
    }
    return times;
  }

  /** {@code decoder} gets the previous value, which is 0 for a NULL, and the next number. */
  private LongVector readWords(VectorType type, int count, LongBinaryOperator decoder) {
    long[] values = new long[count];
    var nulls = new BitSet();
    for (int index = 0; index < count; index++) {
      long previous = index == 0 ? 0 : values[index - 1];
      long number = 0;
      long factor = 1;
      for (int nibble = readNibble(); nibble != SEPARATOR; nibble = readNibble()) {
        if (nibble == MILLION_SEPARATOR || nibble == THOUSAND_SEPARATOR) {
          factor *= nibble == MILLION_SEPARATOR ? 1_000_000 : 1_000;
          break;
        }
        switch (nibble) {
          case MINUS -> factor = -1;
          case NULL -> nulls.set(index);
          case ABSOLUTE -> previous = 0;
          default -> number = 10 * number + nibble;
        }
      }
      values[index] = nulls.get(index) ? 0 : decoder.applyAsLong(previous, factor * number);
    }
    return new LongVector(type, values, nulls);
  }

  /** Reads what {@link #formatNumberEncoder} has encoded. */
  TextColumn readNumbers(int count) {
    var numbers = new TextColumnBuilder(count);
    for (int index = 0; index < count; index++) {
      int nibble = readNibble();
      if (nibble == NULL) {
        numbers.addString(null);
        position++;
        continue;
      }
      for (; nibble != SEPARATOR; nibble = readNibble()) {
        if (nibble == ESCAPE) {
          byte[] text = ESCAPED_TEXTS.get(readNibble()).getBytes(US_ASCII);
          numbers.appendBytes(text, 0, text.length);
        } else {
          numbers.appendBytes(CHARACTERS, nibble, 1);
        }
      }
      numbers.finishValue();
    }
    return numbers.build();
  }

  /** Ends the digits {@code h} of {@code selectSql} with a separator, and pads them to a byte. */
  private static String formatDecodeCall(String selectSql) {
    return "(SELECT decode(h || repeat('a', 2 - octet_length(h) %% 2), 'hex') FROM (%s) u)"
        .formatted(selectSql);
  }

  private int readNibble() {
    int nibble = bytes[position >>> 1] >> (position % 2 == 0 ? 4 : 0);
    position++;
    return nibble & 0xf;
  }
}
