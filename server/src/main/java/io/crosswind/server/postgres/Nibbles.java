package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.TextColumnBuilder;
import java.util.BitSet;
import java.util.List;

/**
 * A list of printed numbers at two characters a byte. PostgreSQL converts it with {@code
 * decode(..., 'hex')}, because each character is mapped to a hexadecimal digit.
 */
final class Nibbles {
  private static final int SEPARATOR = 0xa;
  private static final int MINUS = 0xb;
  private static final int NULL = 0xc;
  private static final int ESCAPE = 0xf;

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
    long[] values = new long[count];
    var nulls = new BitSet();
    for (int index = 0; index < count; index++) {
      long value = 0;
      boolean isNegative = false;
      for (int nibble = readNibble(); nibble != SEPARATOR; nibble = readNibble()) {
        switch (nibble) {
          case MINUS -> isNegative = true;
          case NULL -> nulls.set(index);
          default -> value = 10 * value + nibble;
        }
      }
      long previous = index == 0 ? 0 : values[index - 1];
      values[index] = nulls.get(index) ? 0 : previous ^ (isNegative ? -value : value);
    }
    return new LongVector(VectorType.INTEGER, values, nulls);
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
