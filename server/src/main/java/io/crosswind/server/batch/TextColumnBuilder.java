package io.crosswind.server.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Builds a {@link TextColumn} of a known row count, value by value. Not thread-safe. */
public final class TextColumnBuilder {
  /** Twice the largest row that a source may send. */
  private static final int MAX_BYTE_COUNT = 256 << 20;

  private final int[] offsets;
  private final BitSet nulls = new BitSet();
  private byte[] bytes;
  private int rowCount;
  private int end;

  public TextColumnBuilder(int finalRowCount) {
    offsets = new int[finalRowCount + 1];
    bytes = new byte[16 + 8 * finalRowCount];
  }

  /** Appends to the current value. */
  public void appendBytes(byte[] source, int offset, int length) {
    long requiredCount = (long) end + length;
    if (requiredCount > bytes.length) {
      if (requiredCount > MAX_BYTE_COUNT) {
        throw TextColumn.createSizeError(requiredCount, MAX_BYTE_COUNT);
      }
      int capacity = Math.clamp(2L * bytes.length, (int) requiredCount, MAX_BYTE_COUNT);
      bytes =
          LargeArrays.allocateForValues(
              capacity, offsets.length, () -> Arrays.copyOf(bytes, capacity));
    }
    end = ShortCopies.appendBytes(source, offset, length, bytes, end);
  }

  public void finishValue() {
    offsets[++rowCount] = end;
  }

  /** Adds a whole value, which is NULL if {@code text} is. */
  public void addString(@Nullable String text) {
    if (text == null) {
      nulls.set(rowCount);
    } else {
      byte[] encoded = text.getBytes(UTF_8);
      appendBytes(encoded, 0, encoded.length);
    }
    finishValue();
  }

  public TextColumn build() {
    return new TextColumn(bytes, offsets, nulls);
  }
}
