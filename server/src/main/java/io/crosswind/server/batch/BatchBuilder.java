package io.crosswind.server.batch;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects values row by row and passes on a batch whenever one is full. Not thread-safe. */
public final class BatchBuilder {
  private static final int MAX_ROW_COUNT = 16_384;
  private static final int MAX_BYTE_COUNT = 256 * 1024;
  private static final int INITIAL_ROW_CAPACITY = 16;

  /** A NULL or an empty value has no bytes, but it has an offset. */
  private static final int MAX_VALUE_COUNT = 128 * 1024;

  private final Consumer<Batch> output;

  private final byte[][] bytes;
  private final int[][] offsets;
  private final BitSet[] nulls;
  private int rowCount;
  private int byteCount;

  public BatchBuilder(int columnCount, Consumer<Batch> output) {
    this.output = output;
    bytes = new byte[columnCount][INITIAL_ROW_CAPACITY * 8];
    offsets = new int[columnCount][INITIAL_ROW_CAPACITY + 1];
    nulls = new BitSet[columnCount];
    Arrays.setAll(nulls, _ -> new BitSet());
  }

  /** Returns the batches that hold {@code rows}. */
  public static List<Batch> createBatches(
      int columnCount, List<? extends List<? extends @Nullable String>> rows) {
    List<Batch> batches = new ArrayList<>();
    var builder = new BatchBuilder(columnCount, batches::add);
    for (List<? extends @Nullable String> row : rows) {
      for (int column = 0; column < columnCount; column++) {
        builder.setString(column, row.get(column));
      }
      builder.finishRow();
    }
    builder.flush();
    return batches;
  }

  /** Sets a value of the current row. Each column must be set once before {@link #finishRow}. */
  public void setValue(int column, byte[] source, int offset, int length) {
    int start = offsets[column][rowCount];
    if (start + length > bytes[column].length) {
      bytes[column] =
          LargeArrays.copyBytes(bytes[column], Math.max(start + length, 2 * bytes[column].length));
    }
    offsets[column][rowCount + 1] =
        ShortCopies.appendBytes(source, offset, length, bytes[column], start);
    byteCount += length;
  }

  public void setNull(int column) {
    offsets[column][rowCount + 1] = offsets[column][rowCount];
    nulls[column].set(rowCount);
  }

  public void setString(int column, @Nullable String text) {
    if (text == null) {
      setNull(column);
    } else {
      byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
      setValue(column, encoded, 0, encoded.length);
    }
  }

  public void copyValue(int column, TextColumn source, int sourceRow) {
    if (source.isNull(sourceRow)) {
      setNull(column);
    } else {
      setValue(column, source.getBytes(), source.getOffset(sourceRow), source.getLength(sourceRow));
    }
  }

  public void finishRow() {
    rowCount++;
    if (rowCount == MAX_ROW_COUNT
        || byteCount >= MAX_BYTE_COUNT
        || rowCount * offsets.length >= MAX_VALUE_COUNT) {
      flush();
    } else if (offsets.length > 0 && rowCount + 1 == offsets[0].length) {
      Arrays.setAll(offsets, column -> Arrays.copyOf(offsets[column], 2 * rowCount + 1));
    }
  }

  /** Passes on the finished rows, if there are any. */
  public void flush() {
    if (rowCount == 0) {
      return;
    }
    List<TextColumn> columns = new ArrayList<>(bytes.length);
    for (int column = 0; column < bytes.length; column++) {
      columns.add(
          new TextColumn(
              takeBytes(column), Arrays.copyOf(offsets[column], rowCount + 1), nulls[column]));
      nulls[column] = new BitSet();
    }
    Batch batch = new Batch(rowCount, columns);
    rowCount = 0;
    byteCount = 0;
    output.accept(batch);
  }

  /** Hands over an array that one wide value fills, instead of keeping it beside a copy. */
  private byte[] takeBytes(int column) {
    byte[] values = bytes[column];
    int length = offsets[column][rowCount];
    if (length == values.length && length > MAX_BYTE_COUNT) {
      bytes[column] = new byte[0];
      return values;
    }
    return LargeArrays.copyBytes(values, length);
  }
}
