package io.crosswind.server.batch;

import io.crosswind.server.value.Uuids;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** UUIDs as two big-endian words each. The words of a NULL are 0. */
public final class UuidVector implements ColumnVector {
  private final long[] words;
  private final BitSet nulls;
  private volatile @Nullable WeakReference<TextColumn> recentText;

  private UuidVector(long[] words, BitSet nulls) {
    this.words = words;
    this.nulls = nulls;
  }

  /** {@code bytes} starts with the 16 bytes of each value that is not NULL. */
  public static UuidVector ofBytes(byte[] bytes, int rowCount, BitSet nulls) {
    LongBuffer source = ByteBuffer.wrap(bytes).asLongBuffer();
    long[] words = new long[2 * rowCount];
    for (int start = nulls.nextClearBit(0); start < rowCount; ) {
      int end = nulls.nextSetBit(start) < 0 ? rowCount : nulls.nextSetBit(start);
      source.get(words, 2 * start, 2 * (end - start));
      start = nulls.nextClearBit(end);
    }
    return new UuidVector(words, nulls);
  }

  /** Returns null unless each value of {@code vector} is NULL or a UUID as PostgreSQL prints it. */
  public static @Nullable UuidVector tryConvert(ColumnVector vector) {
    if (vector instanceof UuidVector uuids) {
      return uuids;
    }
    TextColumn text = vector.toText();
    int valueCount = text.getRowCount() - text.getNulls().cardinality();
    if (text.getTextByteCount() != (long) Uuids.TEXT_LENGTH * valueCount) {
      return null;
    }
    byte[] bytes = new byte[Uuids.BYTE_COUNT * valueCount];
    for (int row = 0, index = 0; index < valueCount; row++) {
      if (!text.isNull(row)
          && !Uuids.tryParse(
              text.getBytes(),
              text.getOffset(row),
              text.getLength(row),
              bytes,
              Uuids.BYTE_COUNT * index++)) {
        return null;
      }
    }
    return ofBytes(bytes, text.getRowCount(), text.getNulls());
  }

  /** Returns the values of {@code vectors} in order, or null if one is no UUID. */
  static @Nullable UuidVector tryConcatenate(
      List<ColumnVector> vectors, int rowCount, BitSet nulls) {
    LongBuffer words = LongBuffer.allocate(2 * rowCount);
    for (ColumnVector vector : vectors) {
      UuidVector part = tryConvert(vector);
      if (part == null) {
        return null;
      }
      words.put(part.words);
    }
    return new UuidVector(words.array(), nulls);
  }

  /** Returns the shared array, which the caller must not modify. */
  public long[] getWords() {
    return words;
  }

  /** The inverse of {@link #ofBytes}. */
  byte[] toBytes() {
    var bytes = ByteBuffer.allocate(Uuids.BYTE_COUNT * (getRowCount() - nulls.cardinality()));
    for (int row = 0; row < getRowCount(); row++) {
      if (!nulls.get(row)) {
        bytes.putLong(words[2 * row]).putLong(words[2 * row + 1]);
      }
    }
    return bytes.array();
  }

  @Override
  public int getRowCount() {
    return words.length / 2;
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
      text = printValues();
      recentText = new WeakReference<>(text);
    }
    return text;
  }

  @Override
  public UuidVector gather(int[] rows, int count) {
    long[] gathered = new long[2 * count];
    int allIndexBits = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      allIndexBits |= row;
      if (row >= 0) {
        gathered[2 * index] = words[2 * row];
        gathered[2 * index + 1] = words[2 * row + 1];
      }
    }
    return new UuidVector(gathered, Vectors.gatherNulls(nulls, rows, count, allIndexBits < 0));
  }

  @Override
  public long getTextByteCount() {
    return (long) Uuids.TEXT_LENGTH * (getRowCount() - nulls.cardinality());
  }

  @Override
  public long getHeapByteCount() {
    return 96 + (long) Long.BYTES * words.length;
  }

  @Override
  public int getMaxValueByteCount() {
    return Integer.BYTES + Uuids.TEXT_LENGTH;
  }

  private TextColumn printValues() {
    byte[] values = toBytes();
    byte[] bytes = TextColumn.allocateBytes(getTextByteCount(), getRowCount());
    int[] offsets = new int[getRowCount() + 1];
    for (int row = 0, index = 0; row < getRowCount(); row++) {
      if (!nulls.get(row)) {
        Uuids.print(values, Uuids.BYTE_COUNT * index++, bytes, offsets[row]);
      }
      offsets[row + 1] = Uuids.TEXT_LENGTH * index;
    }
    return new TextColumn(bytes, offsets, nulls);
  }
}
