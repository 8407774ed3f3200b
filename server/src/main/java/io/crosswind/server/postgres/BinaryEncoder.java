package io.crosswind.server.postgres;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LargeArrays;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.value.Interval;
import io.crosswind.server.value.Uuids;
import java.nio.ByteBuffer;
import java.util.Objects;

/** Encodes values in PostgreSQL's binary format. */
public final class BinaryEncoder {
  /** The display scale that numeric_send writes for the infinities. */
  private static final short INFINITY_SCALE = 32;

  private BinaryEncoder() {}

  /** Returns a column whose values are the encoded {@code values}. */
  public static TextColumn encodeValues(BinaryType type, ColumnVector values) {
    ColumnVector vector = Vectors.convert(values, type.vectorType);
    if (type == BinaryType.TEXT) {
      return vector.toText();
    }
    // A numeric has a header, and at most two more groups than its text has pairs of characters.
    ColumnVector source = type == BinaryType.NUMERIC ? vector.toText() : vector;
    int[] offsets = new int[source.getRowCount() + 1];
    long maxByteCount =
        16L * offsets.length + (type == BinaryType.NUMERIC ? source.getTextByteCount() : 0);
    ByteBuffer output = ByteBuffer.wrap(LargeArrays.allocateBytes(Math.toIntExact(maxByteCount)));
    for (int row = 0; row < offsets.length - 1; row++) {
      if (!source.isNull(row)) {
        switch (source) {
          case LongVector words -> encodeWord(type, words.getValues()[row], output);
          default -> encodeText(type, source.toText(), row, output);
        }
      }
      offsets[row + 1] = output.position();
    }
    return new TextColumn(output.array(), offsets, source.getNulls());
  }

  private static void encodeWord(BinaryType type, long word, ByteBuffer output) {
    switch (type) {
      case BOOL -> output.put((byte) word);
      case INT2 -> output.putShort(Shorts.checkedCast(word));
      case INT4 -> output.putInt(Ints.checkedCast(word));
      case DATE -> output.putInt(Ints.saturatedCast(word));
      case FLOAT4 -> output.putFloat((float) Double.longBitsToDouble(word));
      case INTERVAL -> encodeInterval(Interval.unpack(word), output);
      default -> output.putLong(word);
    }
  }

  private static void encodeText(BinaryType type, TextColumn text, int row, ByteBuffer output) {
    switch (type) {
      case NUMERIC ->
          encodeNumeric(text.getBytes(), text.getOffset(row), text.getOffset(row + 1), output);
      case INTERVAL ->
          encodeInterval(Interval.parse(Objects.requireNonNull(text.getString(row))), output);
      default -> {
        if (!Uuids.tryParse(
            text.getBytes(),
            text.getOffset(row),
            text.getLength(row),
            output.array(),
            output.arrayOffset() + output.position())) {
          throw new IllegalArgumentException("not the text of a uuid: " + text.getString(row));
        }
        output.position(output.position() + Uuids.BYTE_COUNT);
      }
    }
  }

  private static void encodeInterval(Interval interval, ByteBuffer output) {
    output.putLong(interval.micros()).putInt(interval.days()).putInt(interval.months());
  }

  /** Encodes groups of digits, aligned to the decimal point, without leading or trailing zeros. */
  private static void encodeNumeric(byte[] text, int valueStart, int end, ByteBuffer output) {
    boolean isNegative = text[valueStart] == '-';
    int start = isNegative ? valueStart + 1 : valueStart;
    if (text[start] == 'N') {
      output.putInt(0).putShort(BinaryValues.NAN).putShort((short) 0);
      return;
    }
    if (text[start] == 'I') {
      output
          .putInt(0)
          .putShort(isNegative ? BinaryValues.NEGATIVE_INFINITY : BinaryValues.POSITIVE_INFINITY)
          .putShort(INFINITY_SCALE);
      return;
    }
    int point = start;
    while (point < end && text[point] != '.') {
      point++;
    }
    int scale = Math.max(0, end - point - 1);
    int firstWeight = (point - start - 1) / BinaryValues.GROUP_DIGIT_COUNT;
    int lastWeight = Math.floorDiv(-scale, BinaryValues.GROUP_DIGIT_COUNT);
    while (firstWeight >= lastWeight && readGroup(text, start, point, end, firstWeight) == 0) {
      firstWeight--;
    }
    while (lastWeight <= firstWeight && readGroup(text, start, point, end, lastWeight) == 0) {
      lastWeight++;
    }
    int groupCount = firstWeight - lastWeight + 1;
    output
        .putShort((short) groupCount)
        .putShort((short) (groupCount == 0 ? 0 : firstWeight))
        .putShort(isNegative ? BinaryValues.NEGATIVE : 0)
        .putShort((short) scale);
    for (int weight = firstWeight; weight >= lastWeight; weight--) {
      output.putShort((short) readGroup(text, start, point, end, weight));
    }
  }

  /** Returns the coefficient of {@code 10000^weight}. */
  private static int readGroup(byte[] text, int start, int point, int end, int weight) {
    int groupStart = point - BinaryValues.GROUP_DIGIT_COUNT * (weight + 1) + (weight < 0 ? 1 : 0);
    int group = 0;
    for (int index = groupStart; index < groupStart + BinaryValues.GROUP_DIGIT_COUNT; index++) {
      group = 10 * group + (index >= start && index < end ? text[index] - '0' : 0);
    }
    return group;
  }
}
