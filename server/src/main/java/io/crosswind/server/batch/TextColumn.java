package io.crosswind.server.batch;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** An immutable column of nullable UTF-8 values that share one byte array. */
public final class TextColumn implements ColumnVector {
  private static final int MAX_BYTE_COUNT = Integer.MAX_VALUE - 16;

  private final byte[] bytes;
  private final int[] offsets;
  private final BitSet nulls;

  /** Takes ownership of the arrays. Value i is {@code bytes[offsets[i], offsets[i + 1])}. */
  public TextColumn(byte[] bytes, int[] offsets, BitSet nulls) {
    this.bytes = bytes;
    this.offsets = offsets;
    this.nulls = nulls;
  }

  /** Returns the shared array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getOffset(int row) {
    return offsets[row];
  }

  /** Returns the value's length in bytes, which is 0 for NULL. */
  public int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  @Override
  public int getRowCount() {
    return offsets.length - 1;
  }

  @Override
  public BitSet getNulls() {
    return nulls;
  }

  @Override
  public TextColumn toText() {
    return this;
  }

  @Override
  public TextColumn gather(int[] rows, int count) {
    int[] ends = new int[count + 1];
    int[] starts = new int[count];
    long byteCount = 0;
    int allIndexBits = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      allIndexBits |= row;
      if (row >= 0) {
        starts[index] = offsets[row];
        byteCount += getLength(row);
      }
      ends[index + 1] = (int) byteCount;
    }
    byte[] gathered = allocateBytes(byteCount, count);
    for (int index = 0; index < count; index++) {
      ShortCopies.appendBytes(
          bytes, starts[index], ends[index + 1] - ends[index], gathered, ends[index]);
    }
    return new TextColumn(
        gathered, ends, Vectors.gatherNulls(nulls, rows, count, allIndexBits < 0));
  }

  @Override
  public long getTextByteCount() {
    return (long) offsets[offsets.length - 1] - offsets[0];
  }

  @Override
  public long getHeapByteCount() {
    return 128L + bytes.length + (long) Integer.BYTES * offsets.length;
  }

  @Override
  public int getMaxValueByteCount() {
    int maxLength = 0;
    for (int row = 1; row < offsets.length; row++) {
      maxLength = Math.max(maxLength, offsets[row] - offsets[row - 1]);
    }
    return Integer.BYTES + maxLength;
  }

  static byte[] allocateBytes(long byteCount, int valueCount) {
    if (byteCount > MAX_BYTE_COUNT) {
      throw createSizeError(byteCount, MAX_BYTE_COUNT);
    }
    return LargeArrays.allocateForValues(byteCount, valueCount, () -> new byte[(int) byteCount]);
  }

  static QueryException createSizeError(long byteCount, long maxByteCount) {
    return new QueryException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a column of %d bytes in one batch exceeds the limit of %d bytes"
            .formatted(byteCount, maxByteCount));
  }

  @Override
  public boolean isNull(int row) {
    return nulls.get(row);
  }

  public @Nullable String getString(int row) {
    return isNull(row)
        ? null
        : new String(bytes, offsets[row], getLength(row), StandardCharsets.UTF_8);
  }
}
