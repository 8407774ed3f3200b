package io.crosswind.server.batch;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeated text, as its distinct values and a code for each row. Joins copy only the codes, and
 * groups compare only the values.
 */
public final class DictionaryVector implements ColumnVector {
  static final int MAX_ENTRY_COUNT = 1_024;

  /** Each vector that is gathered from this one keeps all entries. */
  private static final int MAX_SHARED_BYTE_COUNT = 8 << 10;

  /** A dictionary with fewer rows for each entry saves too little. */
  static final int MIN_ROWS_PER_ENTRY = 4;

  private final TextColumn entries;
  private final int[] codes;
  private final BitSet nulls;
  private volatile @Nullable WeakReference<TextColumn> recentText;

  /** Negative until it is computed. */
  private volatile long textByteCount = -1;

  /**
   * Takes ownership of {@code codes}, which are indexes into {@code entries}, and -1 in the rows of
   * {@code nulls}.
   */
  DictionaryVector(TextColumn entries, int[] codes, BitSet nulls) {
    this.entries = entries;
    this.codes = codes;
    this.nulls = nulls;
  }

  /**
   * Returns {@code vector} as a dictionary if it is text with few short values, and otherwise as it
   * is.
   */
  public static ColumnVector compressText(ColumnVector vector) {
    DictionaryVector dictionary =
        vector instanceof TextColumn text
            ? tryCreate(
                text,
                Math.min(MAX_ENTRY_COUNT, text.getRowCount() / MIN_ROWS_PER_ENTRY)
                    / MIN_ROWS_PER_ENTRY)
            : null;
    return dictionary != null && dictionary.isCheapToShare() ? dictionary : vector;
  }

  /** Returns null if {@code text} has more than {@code maxEntryCount} distinct values. */
  static @Nullable DictionaryVector tryCreate(TextColumn text, int maxEntryCount) {
    int[] entryRows = new int[maxEntryCount];
    int[] slots = new int[Integer.highestOneBit(4 * maxEntryCount + 1)];
    int entryCount = 0;
    int[] codes = new int[text.getRowCount()];
    for (int row = 0; row < codes.length; row++) {
      if (text.getLength(row) == 0 && text.isNull(row)) {
        codes[row] = -1;
        continue;
      }
      int slot = findSlot(text, row, slots, entryRows);
      if (slots[slot] == 0) {
        if (entryCount == maxEntryCount) {
          return null;
        }
        entryRows[entryCount++] = row;
        slots[slot] = entryCount;
      }
      codes[row] = slots[slot] - 1;
    }
    return new DictionaryVector(text.gather(entryRows, entryCount), codes, text.getNulls());
  }

  /**
   * Returns the values of {@code vectors} in order, or null if they have too many distinct ones.
   */
  static @Nullable DictionaryVector tryConcatenate(
      List<ColumnVector> vectors, int rowCount, BitSet nulls) {
    List<DictionaryVector> parts = new ArrayList<>();
    for (ColumnVector vector : vectors) {
      DictionaryVector part =
          vector instanceof DictionaryVector own
              ? own
              : tryCreate(vector.toText(), Math.min(MAX_ENTRY_COUNT, vector.getRowCount()));
      if (part == null || !part.isCheapToShare()) {
        return null;
      }
      parts.add(part);
    }
    DictionaryVector merged =
        tryCreate(
            Vectors.concatenate(parts.stream().<ColumnVector>map(part -> part.entries).toList())
                .toText(),
            MAX_ENTRY_COUNT);
    if (merged == null || !merged.isCheapToShare()) {
      return null;
    }
    int[] codes = new int[rowCount];
    int row = 0;
    int firstEntry = 0;
    for (DictionaryVector part : parts) {
      for (int code : part.codes) {
        codes[row++] = code < 0 ? -1 : merged.codes[firstEntry + code];
      }
      firstEntry += part.entries.getRowCount();
    }
    return new DictionaryVector(merged.entries, codes, nulls);
  }

  /** Returns the values, none of which is NULL. Some may be unused. */
  public TextColumn getEntries() {
    return entries;
  }

  /**
   * Returns each row's index into {@link #getEntries}, or -1 for NULL. The caller must not modify
   * the array.
   */
  public int[] getCodes() {
    return codes;
  }

  /** Returns whether work on the entries is much less than the same work on the rows. */
  public boolean hasFewEntries() {
    return MIN_ROWS_PER_ENTRY * entries.getRowCount() <= codes.length;
  }

  boolean isCheapToShare() {
    return entries.getHeapByteCount() <= MAX_SHARED_BYTE_COUNT;
  }

  @Override
  public int getRowCount() {
    return codes.length;
  }

  @Override
  public BitSet getNulls() {
    return nulls;
  }

  @Override
  public boolean isNull(int row) {
    return codes[row] < 0;
  }

  @Override
  public TextColumn toText() {
    WeakReference<TextColumn> reference = recentText;
    TextColumn text = reference == null ? null : reference.get();
    if (text == null) {
      text = entries.gather(codes, codes.length);
      recentText = new WeakReference<>(text);
    }
    return text;
  }

  @Override
  public DictionaryVector gather(int[] rows, int count) {
    int[] gathered = new int[count];
    int allIndexBits = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      allIndexBits |= row;
      gathered[index] = row < 0 ? -1 : codes[row];
    }
    return new DictionaryVector(
        entries, gathered, Vectors.gatherNulls(nulls, rows, count, allIndexBits < 0));
  }

  @Override
  public long getTextByteCount() {
    if (textByteCount < 0) {
      long byteCount = 0;
      for (int code : codes) {
        byteCount += code < 0 ? 0 : entries.getLength(code);
      }
      textByteCount = byteCount;
    }
    return textByteCount;
  }

  @Override
  public long getHeapByteCount() {
    return 64 + entries.getHeapByteCount() + (long) Integer.BYTES * codes.length;
  }

  @Override
  public long getExpandedByteCount() {
    return getHeapByteCount() + getTextByteCount();
  }

  @Override
  public int getMaxValueByteCount() {
    return entries.getMaxValueByteCount();
  }

  /** A slot holds an entry's index + 1, or 0. */
  private static int findSlot(TextColumn column, int row, int[] slots, int[] entryRows) {
    byte[] bytes = column.getBytes();
    int start = column.getOffset(row);
    int end = column.getOffset(row + 1);
    int hash = 0;
    for (int index = start; index < end; index++) {
      hash = 31 * hash + bytes[index];
    }
    int mask = slots.length - 1;
    int slot = ((hash * 0x9E3779B9) >>> 16) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int entryRow = entryRows[slots[slot] - 1];
      if (Arrays.equals(
          bytes, start, end, bytes, column.getOffset(entryRow), column.getOffset(entryRow + 1))) {
        break;
      }
    }
    return slot;
  }
}
