package io.crosswind.server.engine.key;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LargeArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of some rows. No key is a prefix of another. Immutable. */
public final class Keys {
  private static final long HASH_SEED = 0x9E3779B97F4A7C15L;

  final long[] words;

  /** Null if each key is one word. */
  private final int @Nullable [] offsets;

  Keys(long[] words, int @Nullable [] offsets) {
    this.words = words;
    this.offsets =
        offsets == null
                || (words.length > 0
                    && offsets[offsets.length - 1] == offsets.length - 1
                    && words.length == offsets.length - 1)
            ? null
            : offsets;
  }

  public static Keys encodeRows(Batch batch, List<KeyColumn> columns) {
    List<Keys> parts = new ArrayList<>(columns.size());
    for (KeyColumn column : columns) {
      parts.add(KeyEncoder.encodeColumn(batch.vectors().get(column.index()), column));
    }
    return parts.size() == 1 ? parts.getFirst() : interleave(parts, batch.rowCount());
  }

  public static Keys encodeValues(ColumnVector vector, VectorType type) {
    return KeyEncoder.encodeColumn(vector, new KeyColumn(0, type));
  }

  /** Returns the rows of {@code parts} in order. */
  public static Keys concatenate(List<Keys> parts) {
    int[] offsets = new int[parts.stream().mapToInt(Keys::getRowCount).sum() + 1];
    long[] words =
        allocateWords(
            parts.stream().mapToInt(part -> part.getStart(part.getRowCount())).sum(),
            offsets.length);
    int firstRow = 0;
    for (Keys part : parts) {
      int base = offsets[firstRow];
      int rowCount = part.getRowCount();
      System.arraycopy(part.words, 0, words, base, part.getStart(rowCount));
      for (int row = 1; row <= rowCount; row++) {
        offsets[firstRow + row] = base + part.getStart(row);
      }
      firstRow += rowCount;
    }
    return new Keys(words, offsets);
  }

  /** Returns the rows in which one of {@code columns} is NULL. */
  public static BitSet findNullRows(Batch batch, List<KeyColumn> columns) {
    var nulls = new BitSet();
    columns.forEach(column -> nulls.or(batch.vectors().get(column.index()).getNulls()));
    return nulls;
  }

  /** Returns one of {@code count} partitions. Different seeds partition independently. */
  public static int computePartition(long hash, int seed, int count) {
    return (int) Math.unsignedMultiplyHigh(mixBits(hash + seed), count);
  }

  /** MurmurHash3's finalizer, which maps different inputs to different results. */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 33)) * 0xFF51AFD7ED558CCDL;
    mixed = (mixed ^ (mixed >>> 33)) * 0xC4CEB9FE1A85EC53L;
    return mixed ^ (mixed >>> 33);
  }

  public int getRowCount() {
    return offsets == null ? words.length : offsets.length - 1;
  }

  public long getHeapByteCount() {
    return (long) Long.BYTES * words.length + (long) Integer.BYTES * getRowCount();
  }

  /** Keys of one word are equal exactly if their hashes are. */
  public boolean hasSingleWords() {
    return offsets == null;
  }

  public boolean isSingleWord(int row) {
    return offsets == null || offsets[row + 1] - offsets[row] == 1;
  }

  public long[] computeHashes() {
    long[] hashes = new long[getRowCount()];
    int[] starts = offsets;
    if (starts == null) {
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = mixBits(HASH_SEED ^ words[row]);
      }
      return hashes;
    }
    for (int row = 0; row < hashes.length; row++) {
      long hash = HASH_SEED;
      for (int index = starts[row]; index < starts[row + 1]; index++) {
        hash = mixBits(hash ^ words[index]);
      }
      hashes[row] = hash;
    }
    return hashes;
  }

  /**
   * Like {@link #computeHashes}, but a key of one word is its own code. The caller must not modify
   * the array.
   */
  public long[] computeCodes() {
    if (offsets == null) {
      return words;
    }
    long[] codes = computeHashes();
    for (int row = 0; row < codes.length; row++) {
      codes[row] = isSingleWord(row) ? getFirstWord(row) : codes[row];
    }
    return codes;
  }

  public int compareRows(int row, Keys other, int otherRow) {
    return compareWords(row, other.words, other.getStart(otherRow));
  }

  /**
   * Returns the first word of the keys of some rows, or none if the keys are empty. It brings the
   * keys into the cache.
   */
  public long[] loadFirstWords(int[] rows, int count) {
    long[] firstWords = new long[words.length == 0 ? 0 : count];
    for (int index = 0; index < firstWords.length; index++) {
      firstWords[index] = getFirstWord(rows[index]);
    }
    return firstWords;
  }

  public long getFirstWord(int row) {
    return words[getStart(row)];
  }

  /**
   * Locates each of {@code rowKeys} among these keys, which must be distinct and ascending: {@code
   * 2 * i + 1} if it equals key {@code i}, and {@code 2 * i} if it lies just before that key.
   */
  public int[] findPositions(Keys rowKeys) {
    int[] positions = new int[rowKeys.getRowCount()];
    for (int row = 0; row < positions.length; row++) {
      int low = 0;
      int high = getRowCount();
      int order = 1;
      while (low < high && order != 0) {
        int middle = (low + high) >>> 1;
        order = rowKeys.compareRows(row, this, middle);
        low = order < 0 ? low : middle + order;
        high = order < 0 ? middle : high;
      }
      positions[row] = 2 * low + (order == 0 ? 1 : 0);
    }
    return positions;
  }

  /** Returns a copy of one key. */
  public Keys copyRow(int row) {
    long[] copy = Arrays.copyOfRange(words, getStart(row), getStart(row + 1));
    return new Keys(copy, new int[] {0, copy.length});
  }

  /** Returns the key of row {@code shift + index} for each of {@code indexes}. */
  Keys gather(int[] indexes, int shift) {
    if (offsets == null) {
      long[] gathered = new long[indexes.length];
      for (int row = 0; row < indexes.length; row++) {
        gathered[row] = words[indexes[row] + shift];
      }
      return new Keys(gathered, null);
    }
    int[] starts = new int[indexes.length + 1];
    for (int row = 0; row < indexes.length; row++) {
      starts[row + 1] =
          starts[row] + offsets[indexes[row] + shift + 1] - offsets[indexes[row] + shift];
    }
    long[] gathered = allocateWords(starts[indexes.length], indexes.length);
    for (int row = 0; row < indexes.length; row++) {
      for (int from = offsets[indexes[row] + shift], to = starts[row]; to < starts[row + 1]; to++) {
        gathered[to] = words[from++];
      }
    }
    return new Keys(gathered, starts);
  }

  int compareWords(int row, long[] otherWords, int otherStart) {
    int start = getStart(row);
    int end = getStart(row + 1);
    for (int index = start; index < end; index++) {
      long otherWord = otherWords[otherStart + index - start];
      if (words[index] != otherWord) {
        return words[index] < otherWord ? -1 : 1;
      }
    }
    return 0;
  }

  int getStart(int row) {
    return offsets == null ? row : offsets[row];
  }

  private static Keys interleave(List<Keys> parts, int rowCount) {
    int[] offsets = new int[rowCount + 1];
    if (parts.stream().allMatch(Keys::hasSingleWords)) {
      int stride = parts.size();
      long[] words = allocateWords(stride * rowCount, rowCount);
      for (int index = 0; index < stride; index++) {
        long[] part = parts.get(index).words;
        for (int row = 0; row < rowCount; row++) {
          words[row * stride + index] = part[row];
          offsets[row + 1] = (row + 1) * stride;
        }
      }
      return new Keys(words, offsets);
    }
    for (Keys part : parts) {
      for (int row = 1; row <= rowCount; row++) {
        offsets[row] += part.getStart(row);
      }
    }
    long[] words = allocateWords(offsets[rowCount], rowCount);
    int[] ends = Arrays.copyOf(offsets, rowCount);
    for (Keys part : parts) {
      for (int row = 0; row < rowCount; row++) {
        int end = ends[row];
        for (int index = part.getStart(row); index < part.getStart(row + 1); index++) {
          words[end++] = part.words[index];
        }
        ends[row] = end;
      }
    }
    return new Keys(words, offsets);
  }

  private static long[] allocateWords(int wordCount, int rowCount) {
    return LargeArrays.allocateForValues(
        (long) Long.BYTES * wordCount, rowCount, () -> new long[wordCount]);
  }
}
