package io.crosswind.server.batch;

import io.crosswind.planner.schema.VectorType;
import java.lang.ref.WeakReference;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Values of one type as 64-bit words: a boolean as 0 or 1, an integer as itself, a float of either
 * width as the bits of a double, and the others as {@link Decimals}, {@link DateTimes} and {@link
 * Interval} pack them. The word of a NULL is 0.
 */
public final class LongVector implements ColumnVector {
  private static final int SAMPLE_COUNT = 4;

  private final VectorType type;
  private final long[] values;
  private final BitSet nulls;

  /** 0 until it is computed. Threads that race store the same value. */
  private int textByteCount;

  /** Spares printing the values for each row that is read, and holds no memory beyond a budget. */
  private volatile @Nullable WeakReference<TextColumn> recentText;

  /** Takes ownership of {@code values}, which has one element for each row, and {@code nulls}. */
  public LongVector(VectorType type, long[] values, BitSet nulls) {
    this.type = type;
    this.values = values;
    this.nulls = nulls;
  }

  public VectorType getType() {
    return type;
  }

  /** Returns the shared array, which the caller must not modify. */
  public long[] getValues() {
    return values;
  }

  @Override
  public int getRowCount() {
    return values.length;
  }

  @Override
  public BitSet getNulls() {
    return nulls;
  }

  @Override
  public boolean isNull(int row) {
    return nulls.get(row);
  }

  @Override
  public TextColumn toText() {
    WeakReference<TextColumn> reference = recentText;
    TextColumn text = reference == null ? null : reference.get();
    if (text == null) {
      text = VectorText.printValues(this);
      recentText = new WeakReference<>(text);
    }
    return text;
  }

  @Override
  public LongVector gather(int[] rows, int count) {
    long[] gathered = new long[count];
    int allIndexBits = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      allIndexBits |= row;
      if (row >= 0) {
        gathered[index] = values[row];
      }
    }
    return new LongVector(
        type, gathered, Vectors.gatherNulls(nulls, rows, count, allIndexBits < 0));
  }

  @Override
  public long getTextByteCount() {
    if (textByteCount == 0 && values.length > 0) {
      byte[] buffer = new byte[VectorText.getMaxLength(type)];
      int sampleCount = Math.min(SAMPLE_COUNT, values.length);
      long sampleByteCount = 0;
      for (int index = 0; index < sampleCount; index++) {
        int row = nulls.nextClearBit((int) ((long) values.length * index / sampleCount));
        sampleByteCount +=
            VectorText.printValue(type, row < values.length ? values[row] : 0, buffer, 0);
      }
      textByteCount =
          (int)
              Math.min(
                  Integer.MAX_VALUE,
                  sampleByteCount * (values.length - nulls.cardinality()) / sampleCount);
    }
    return textByteCount;
  }

  @Override
  public long getHeapByteCount() {
    return 96 + (long) Long.BYTES * values.length;
  }

  @Override
  public int getMaxValueByteCount() {
    return Long.BYTES;
  }
}
