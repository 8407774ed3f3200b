package io.crosswind.server.engine.key;

import io.crosswind.server.batch.LargeArrays;
import java.util.Arrays;

/** Numbers distinct keys from 0, in the order of their insertion. Only lookups are thread-safe. */
public final class KeyTable {
  public static final int ABSENT = -1;

  private static final int INITIAL_CAPACITY = 16;

  /** A key's ID + 1, or 0. At most half are used. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  private long[] hashes = new long[INITIAL_CAPACITY];
  private int[] starts = new int[INITIAL_CAPACITY];
  private long[] words = new long[INITIAL_CAPACITY];
  private int wordCount;
  private int keyCount;
  private boolean hasSingleWords = true;

  /** Returns the ID of each key. A new key gets the next ID if {@code mayInsert}, else ABSENT. */
  public int[] findIds(Keys keys, boolean mayInsert) {
    long[] rowHashes = keys.computeHashes();
    int[] ids = new int[rowHashes.length];
    boolean isHashExact = hasSingleWords && keys.hasSingleWords();
    for (int row = 0; row < ids.length; row++) {
      long hash = rowHashes[row];
      int mask = slots.length - 1;
      int slot = (int) hash & mask;
      int id = slots[slot] - 1;
      while (id != ABSENT
          && !(hashes[id] == hash
              && (isHashExact || keys.compareWords(row, words, starts[id]) == 0))) {
        slot = (slot + 1) & mask;
        id = slots[slot] - 1;
      }
      ids[row] = id == ABSENT && mayInsert ? insertKey(keys, row, hash, slot) : id;
    }
    return ids;
  }

  /** Returns the rows at which {@code ids} has each ID from {@code firstNewId} on first. */
  public int[] listInsertedRows(int[] ids, int firstNewId) {
    int[] rows = new int[keyCount - firstNewId];
    for (int row = 0, count = 0; count < rows.length; row++) {
      if (ids[row] == firstNewId + count) {
        rows[count++] = row;
      }
    }
    return rows;
  }

  public int getKeyCount() {
    return keyCount;
  }

  /** Returns the hash of each key, by ID. */
  public long[] copyHashes() {
    return Arrays.copyOf(hashes, keyCount);
  }

  public long getHeapByteCount() {
    return (long) Integer.BYTES * (slots.length + starts.length)
        + (long) Long.BYTES * (hashes.length + words.length);
  }

  private int insertKey(Keys keys, int row, long hash, int slot) {
    int start = keys.getStart(row);
    int length = keys.getStart(row + 1) - start;
    if (wordCount + length > words.length) {
      int capacity = Math.max(wordCount + length, 2 * words.length);
      words =
          LargeArrays.allocateForValues(
              (long) Long.BYTES * capacity, keyCount, () -> Arrays.copyOf(words, capacity));
    }
    for (int index = 0; index < length; index++) {
      words[wordCount + index] = keys.words[start + index];
    }
    hasSingleWords &= length == 1;
    hashes[keyCount] = hash;
    starts[keyCount] = wordCount;
    wordCount += length;
    slots[slot] = ++keyCount;
    if (keyCount == hashes.length) {
      growTable();
    }
    return keyCount - 1;
  }

  private void growTable() {
    hashes = Arrays.copyOf(hashes, 2 * keyCount);
    starts = Arrays.copyOf(starts, 2 * keyCount);
    slots = new int[4 * keyCount];
    int mask = slots.length - 1;
    for (int id = 0; id < keyCount; id++) {
      int slot = (int) hashes[id] & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = id + 1;
    }
  }
}
