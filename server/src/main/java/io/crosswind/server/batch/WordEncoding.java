package io.crosswind.server.batch;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.value.DateTimes;
import io.crosswind.server.value.Decimals;
import java.util.BitSet;

/** The encoded form of the values of a {@link LongVector}. */
final class WordEncoding {
  /** Marks words that are stored as they are in memory. Any other header is a common divisor. */
  private static final long RAW = 0;

  private WordEncoding() {}

  static void writeValues(LongVector vector, int level, SectionWriter writer) {
    long[] values = vector.getValues();
    BitSet nulls = vector.getNulls();
    if (level == 0 || nulls.cardinality() == values.length) {
      writer.writeLong(level == 0 ? RAW : 1);
      writer.writeRawLongs(level == 0 ? values : new long[0]);
      return;
    }
    long[] words = removeNulls(values, nulls);
    if (vector.getType() == VectorType.DECIMAL) {
      long[] scales = new long[words.length];
      for (int index = 0; index < words.length; index++) {
        scales[index] = Decimals.getScale(words[index]);
        words[index] = Decimals.getUnscaled(words[index]);
      }
      writer.writeLong(1);
      writer.writeLongs(scales);
    } else {
      writer.writeLong(divideWholeSeconds(words) ? DateTimes.MICROS_PER_SECOND : 1);
    }
    writer.writeLongs(words);
  }

  static LongVector readValues(SectionReader reader, VectorType type, int rowCount, BitSet nulls) {
    long divisor = reader.readLong();
    int count = rowCount - nulls.cardinality();
    if (divisor == RAW || count == 0) {
      return new LongVector(
          type, divisor == RAW ? reader.readRawLongs(rowCount) : new long[rowCount], nulls);
    }
    long[] words = reader.readLongs(count);
    if (type == VectorType.DECIMAL) {
      long[] unscaled = reader.readLongs(count);
      for (int index = 0; index < count; index++) {
        words[index] = Decimals.pack(unscaled[index], (int) words[index]);
      }
    } else if (divisor != 1) {
      for (int index = 0; index < count; index++) {
        words[index] *= divisor;
      }
    }
    return new LongVector(
        type, count == rowCount ? words : insertNulls(words, nulls, rowCount), nulls);
  }

  /** Divides the words by a million if that is exact, as it is for timestamps without fractions. */
  private static boolean divideWholeSeconds(long[] words) {
    for (long word : words) {
      if (word % DateTimes.MICROS_PER_SECOND != 0) {
        return false;
      }
    }
    for (int index = 0; index < words.length; index++) {
      words[index] /= DateTimes.MICROS_PER_SECOND;
    }
    return true;
  }

  private static long[] removeNulls(long[] values, BitSet nulls) {
    if (nulls.isEmpty()) {
      return values.clone();
    }
    long[] words = new long[values.length - nulls.cardinality()];
    for (int row = 0, index = 0; index < words.length; row++) {
      words[index] = values[row];
      index += nulls.get(row) ? 0 : 1;
    }
    return words;
  }

  private static long[] insertNulls(long[] words, BitSet nulls, int rowCount) {
    long[] values = new long[rowCount];
    for (int row = 0, index = 0; index < words.length; row++) {
      if (!nulls.get(row)) {
        values[row] = words[index++];
      }
    }
    return values;
  }
}
