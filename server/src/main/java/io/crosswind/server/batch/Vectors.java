package io.crosswind.server.batch;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Interval;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Creates, converts and concatenates vectors. */
public final class Vectors {
  private Vectors() {}

  /**
   * Returns {@code vector} as a {@link LongVector} of {@code type}. The result is text only if the
   * type is textual, or if a decimal or an interval does not fit into a word.
   */
  public static ColumnVector convert(ColumnVector vector, VectorType type) {
    if (vector instanceof LongVector words && words.getType() == type) {
      return vector;
    }
    return type.isTextual() ? vector.toText() : VectorText.parseValues(vector.toText(), type);
  }

  /** Returns false if {@code word} is the mark of a decimal or an interval that does not fit. */
  public static boolean isPacked(VectorType type, long word) {
    return type == VectorType.DECIMAL
        ? word != Decimals.NOT_PACKED
        : type != VectorType.INTERVAL || word != Interval.NOT_PACKED;
  }

  public static ColumnVector createNulls(VectorType type, int rowCount) {
    var nulls = new BitSet();
    nulls.set(0, rowCount);
    return type.isTextual()
        ? new TextColumn(new byte[0], new int[rowCount + 1], nulls)
        : new LongVector(type, new long[rowCount], nulls);
  }

  /** Returns the values whose text {@code printer} gives for each row; null stands for NULL. */
  public static ColumnVector createFromText(
      VectorType type, int rowCount, IntFunction<@Nullable String> printer) {
    var builder = new TextColumnBuilder(rowCount);
    for (int row = 0; row < rowCount; row++) {
      builder.addString(printer.apply(row));
    }
    return convert(builder.build(), type);
  }

  /** Returns the values of one or more vectors of the same PostgreSQL type, in order. */
  public static ColumnVector concatenate(List<ColumnVector> vectors) {
    if (vectors.size() == 1) {
      return vectors.getFirst();
    }
    int rowCount = 0;
    var nulls = new BitSet();
    VectorType type = VectorType.TEXT;
    for (ColumnVector vector : vectors) {
      BitSet part = vector.getNulls();
      for (int row = part.nextSetBit(0); row >= 0; row = part.nextSetBit(row + 1)) {
        nulls.set(rowCount + row);
      }
      rowCount += vector.getRowCount();
      if (vector instanceof LongVector words) {
        type = words.getType();
      }
    }
    ColumnVector compact = null;
    if (type == VectorType.TEXT && vectors.stream().anyMatch(UuidVector.class::isInstance)) {
      compact = UuidVector.tryConcatenate(vectors, rowCount, nulls);
    } else if (type == VectorType.TEXT
        && vectors.stream().anyMatch(DictionaryVector.class::isInstance)) {
      compact = DictionaryVector.tryConcatenate(vectors, rowCount, nulls);
    }
    if (compact != null) {
      return compact;
    }
    int wordCount = type == VectorType.TEXT ? 0 : rowCount;
    long[] values =
        LargeArrays.allocateForValues(
            (long) Long.BYTES * wordCount, wordCount, () -> new long[wordCount]);
    int end = 0;
    for (ColumnVector vector : vectors) {
      if (!(convert(vector, type) instanceof LongVector words)) {
        return concatenateText(vectors, rowCount, nulls);
      }
      System.arraycopy(words.getValues(), 0, values, end, words.getRowCount());
      end += words.getRowCount();
    }
    return new LongVector(type, values, nulls);
  }

  /** Returns the indexes from {@code start} up to {@code end}. */
  public static int[] listRows(int start, int end) {
    int[] rows = new int[end - start];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = start + index;
    }
    return rows;
  }

  static BitSet gatherNulls(BitSet nulls, int[] rows, int count, boolean hasNegativeRow) {
    if (!hasNegativeRow && nulls.isEmpty()) {
      return nulls;
    }
    long[] words = new long[Math.ceilDiv(count, Long.SIZE)];
    for (int index = 0; index < count; index++) {
      words[index >>> 6] |= (rows[index] < 0 || nulls.get(rows[index]) ? 1L : 0L) << index;
    }
    return BitSet.valueOf(words);
  }

  /** A dictionary knows its text size, and is expanded only after the result has been allocated. */
  private static TextColumn concatenateText(
      List<ColumnVector> vectors, int rowCount, BitSet nulls) {
    List<ColumnVector> parts =
        vectors.stream()
            .map(vector -> vector instanceof DictionaryVector ? vector : vector.toText())
            .toList();
    byte[] bytes =
        TextColumn.allocateBytes(
            parts.stream().mapToLong(ColumnVector::getTextByteCount).sum(), rowCount);
    int[] offsets = new int[rowCount + 1];
    int firstRow = 0;
    for (ColumnVector part : parts) {
      TextColumn column = part.toText();
      int shift = offsets[firstRow] - column.getOffset(0);
      System.arraycopy(
          column.getBytes(),
          column.getOffset(0),
          bytes,
          offsets[firstRow],
          (int) column.getTextByteCount());
      int count = column.getRowCount();
      for (int row = 1; row <= count; row++) {
        offsets[firstRow + row] = column.getOffset(row) + shift;
      }
      firstRow += count;
    }
    return new TextColumn(bytes, offsets, nulls);
  }
}
