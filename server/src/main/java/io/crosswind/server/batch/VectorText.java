package io.crosswind.server.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.value.DateTimeText;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Floats;
import io.crosswind.server.value.Interval;
import java.util.Arrays;
import java.util.BitSet;

/** Converts between typed vectors and PostgreSQL's text. */
final class VectorText {
  private VectorText() {}

  static TextColumn printValues(LongVector vector) {
    long[] values = vector.getValues();
    VectorType type = vector.getType();
    BitSet nulls = vector.getNulls();
    int maxLength = getMaxLength(type);
    byte[] bytes = new byte[Math.toIntExact(vector.getTextByteCount() * 9 / 8 + maxLength)];
    int[] offsets = new int[values.length + 1];
    int end = 0;
    for (int row = 0; row < values.length; row++) {
      if (!nulls.get(row)) {
        if (end + maxLength > bytes.length) {
          bytes = Arrays.copyOf(bytes, 2 * bytes.length);
        }
        end = printValue(type, values[row], bytes, end);
      }
      offsets[row + 1] = end;
    }
    return new TextColumn(bytes, offsets, nulls);
  }

  /** Returns {@code text} itself if one of its values does not fit into a word. */
  static ColumnVector parseValues(TextColumn text, VectorType type) {
    long[] values = new long[text.getRowCount()];
    byte[] bytes = text.getBytes();
    for (int row = 0; row < values.length; row++) {
      int start = text.getOffset(row);
      int end = text.getOffset(row + 1);
      if (start < end) {
        values[row] = parseValue(type, bytes, start, end);
        if (!Vectors.isPacked(type, values[row])) {
          return text;
        }
      }
    }
    return new LongVector(type, values, text.getNulls());
  }

  static int getMaxLength(VectorType type) {
    return switch (type) {
      case FLOAT4, FLOAT8 -> Floats.MAX_TEXT_LENGTH;
      case DATE, TIMESTAMP, TIMESTAMPTZ -> DateTimeText.MAX_TEXT_LENGTH;
      case INTERVAL -> Interval.MAX_PACKED_TEXT_LENGTH;
      default -> Decimals.MAX_TEXT_LENGTH;
    };
  }

  /** Prints at {@code offset}, and returns the offset after the text. */
  static int printValue(VectorType type, long value, byte[] target, int offset) {
    return switch (type) {
      case BOOLEAN -> printString(value == 0 ? "f" : "t", target, offset);
      case INTEGER -> Decimals.print(value, 0, target, offset);
      case DECIMAL ->
          Decimals.print(Decimals.getUnscaled(value), Decimals.getScale(value), target, offset);
      case FLOAT4, FLOAT8 ->
          printString(
              Floats.format(Double.longBitsToDouble(value), type == VectorType.FLOAT4),
              target,
              offset);
      case DATE -> DateTimeText.printDate(value, target, offset);
      case TIMESTAMP, TIMESTAMPTZ ->
          DateTimeText.printTimestamp(value, type == VectorType.TIMESTAMPTZ, target, offset);
      case INTERVAL -> printString(Interval.unpack(value).format(), target, offset);
      case TEXT, PADDED_TEXT, OPAQUE, UUID ->
          throw new IllegalArgumentException(type + " has no word form");
    };
  }

  private static long parseValue(VectorType type, byte[] bytes, int start, int end) {
    return switch (type) {
      case BOOLEAN -> bytes[start] == 't' ? 1 : 0;
      case INTEGER -> Decimals.parseInteger(bytes, start, end);
      case DECIMAL -> Decimals.parse(bytes, start, end);
      case FLOAT4 ->
          Double.doubleToLongBits(
              Float.parseFloat(new String(bytes, start, end - start, US_ASCII)));
      case FLOAT8 ->
          Double.doubleToLongBits(
              Double.parseDouble(new String(bytes, start, end - start, US_ASCII)));
      case DATE -> DateTimeText.parseDate(bytes, start, end);
      case TIMESTAMP, TIMESTAMPTZ -> DateTimeText.parseTimestamp(bytes, start, end);
      case INTERVAL -> Interval.parse(new String(bytes, start, end - start, US_ASCII)).pack();
      case TEXT, PADDED_TEXT, OPAQUE, UUID ->
          throw new IllegalArgumentException(type + " has no word form");
    };
  }

  private static int printString(String text, byte[] target, int offset) {
    for (int index = 0; index < text.length(); index++) {
      target[offset + index] = (byte) text.charAt(index);
    }
    return offset + text.length();
  }
}
