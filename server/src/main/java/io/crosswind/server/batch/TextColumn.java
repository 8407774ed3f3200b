package io.crosswind.server.batch;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** An immutable column of nullable UTF-8 values that share one byte array. */
public final class TextColumn {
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

  public boolean isNull(int row) {
    return nulls.get(row);
  }

  public @Nullable String getString(int row) {
    return isNull(row)
        ? null
        : new String(bytes, offsets[row], getLength(row), StandardCharsets.UTF_8);
  }
}
