package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.TextColumnBuilder;
import java.util.Arrays;

/**
 * One batch of a text column in {@link PackedRows}. The server chooses from the batch's first
 * values whether to code it: by a dictionary if they repeat, or as numbers if they end in digits.
 *
 * <p>The plain form is an array literal. The coded form is an array literal, a zero byte, a byte
 * that is 1 for a dictionary, and a code for each row in {@link Nibbles}. The array has the values
 * whose code is NULL, followed by the dictionary or the prefix of the numbers. A code below {@link
 * #MIN_NUMBER_CODE} is a subscript of the dictionary. Any other is the digit 1 followed by the
 * value's last digits, which keeps their leading zeros.
 */
final class PackedText {
  private static final int SAMPLE_ROW_COUNT = 100;
  private static final int MAX_DICTIONARY_SIZE = 32;
  private static final int MIN_NUMBER_CODE = 100;

  private PackedText() {}

  /** {@code arraySql} is a {@code text[]} with the collation C. */
  static String formatPlainEncoder(String arraySql) {
    return "convert_to(%s::text, 'UTF8')".formatted(arraySql);
  }

  /**
   * Like {@link #formatPlainEncoder}, with SQL of about 1 kB that codes the values if it can.
   * Trimming bytes takes a third of the time of trimming text.
   */
  static String formatEncoder(String arraySql) {
    return ("(SELECT CASE WHEN f OR length(%1$s[1]) - length(p) BETWEEN 4 AND 17 THEN"
            + " (SELECT convert_to((e || CASE WHEN f THEN d ELSE ARRAY[p] END)::text, 'UTF8')"
            + " || CASE WHEN f THEN decode('0001', 'hex') || %6$s ELSE decode('0000', 'hex') || %2$s END"
            + " FROM (SELECT array_agg(k) k, array_agg(v) FILTER (WHERE k IS NULL) e"
            + " FROM (SELECT v, CASE WHEN f THEN array_position(d, v)"
            + " WHEN octet_length(v) - octet_length(p) BETWEEN 2 AND 17 AND rtrim(textsend(v), '0123456789') = b"
            + " THEN ('1' || right(v, octet_length(v) - octet_length(p)))::int8 END k"
            + " FROM (SELECT unnest(%1$s) v) u OFFSET 0) u) u) ELSE %3$s END"
            + " FROM (SELECT d, cardinality(d) <= %4$d f, p, textsend(p) b"
            + " FROM (SELECT ARRAY(SELECT DISTINCT unnest(%1$s[:%5$d])) d, rtrim(%1$s[1], '0123456789') p OFFSET 0) u OFFSET 0) u)")
        .formatted(
            arraySql,
            Nibbles.formatIntegerEncoder("k"),
            formatPlainEncoder(arraySql),
            MAX_DICTIONARY_SIZE,
            SAMPLE_ROW_COUNT,
            Nibbles.formatCodeEncoder("k"));
  }

  /** Reads the {@code rowCount} values in {@code bytes} from {@code start} up to {@code end}. */
  static TextColumn decodeValues(byte[] bytes, int start, int end, int rowCount) {
    int arrayEnd = start;
    while (arrayEnd < end && bytes[arrayEnd] != 0) {
      arrayEnd++;
    }
    if (arrayEnd == end) {
      return ArrayLiterals.decodeElements(bytes, start, rowCount);
    }
    var nibbles = new Nibbles(bytes, arrayEnd + 2);
    LongVector codes =
        bytes[arrayEnd + 1] == 1 ? nibbles.readCodes(rowCount) : nibbles.readIntegers(rowCount);
    int uncodedCount = codes.getNulls().cardinality();
    int entryCount =
        Arrays.stream(codes.getValues()).mapToInt(PackedText::getSubscript).max().orElse(0);
    TextColumn elements = ArrayLiterals.decodeElements(bytes, start, uncodedCount + entryCount);
    var values = new TextColumnBuilder(rowCount);
    for (int row = 0, uncodedIndex = 0; row < rowCount; row++) {
      long code = codes.getValues()[row];
      int index = codes.isNull(row) ? uncodedIndex++ : uncodedCount + getSubscript(code) - 1;
      if (elements.isNull(index)) {
        values.addString(null);
        continue;
      }
      values.appendBytes(elements.getBytes(), elements.getOffset(index), elements.getLength(index));
      if (code >= MIN_NUMBER_CODE) {
        byte[] digits = Long.toString(code).getBytes(US_ASCII);
        values.appendBytes(digits, 1, digits.length - 1);
      }
      values.finishValue();
    }
    return values.build();
  }

  /** Returns the position, from 1 on, of the dictionary entry or prefix of {@code code}. */
  private static int getSubscript(long code) {
    return code >= MIN_NUMBER_CODE ? 1 : (int) code;
  }
}
