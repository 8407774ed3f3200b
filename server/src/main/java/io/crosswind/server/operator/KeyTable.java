package io.crosswind.server.operator;

import io.crosswind.server.batch.BatchBuilder;
import java.util.Arrays;

/** An open-addressing hash table that numbers distinct keys from 0 in the order of insertion. */
final class KeyTable {
  static final int ABSENT = -1;

  /** The hash in the high half and the key's ID + 1 in the low half; 0 is an empty slot. */
  private long[] slots = new long[64];

  private byte[] keyBytes = new byte[256];
  private int[] keyOffsets = new int[32];
  private int keyCount;

  int getKeyCount() {
    return keyCount;
  }

  long getHeapByteCount() {
    return 8L * slots.length + keyBytes.length + 4L * keyOffsets.length;
  }

  /** Returns the key's ID, or {@link #ABSENT}. */
  int findKey(RowKey key) {
    return (int) slots[findSlot(key, key.computeHash(0))] - 1;
  }

  /** Returns the key's ID, which is the previous key count if the key is new. */
  int addKey(RowKey key) {
    int hash = key.computeHash(0);
    int slot = findSlot(key, hash);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    int start = keyOffsets[keyCount];
    int end = Math.addExact(start, key.getLength());
    if (end > keyBytes.length) {
      keyBytes = Arrays.copyOf(keyBytes, Math.max(end, 2 * keyBytes.length));
    }
    System.arraycopy(key.getBytes(), 0, keyBytes, start, key.getLength());
    if (++keyCount == keyOffsets.length) {
      keyOffsets = Arrays.copyOf(keyOffsets, 2 * keyCount);
    }
    keyOffsets[keyCount] = end;
    slots[slot] = ((long) hash << 32) | keyCount;
    if (2 * keyCount > slots.length) {
      doubleSlots();
    }
    return keyCount - 1;
  }

  void writeKey(int id, BatchBuilder output) {
    RowKey.decodeKey(keyBytes, keyOffsets[id], keyOffsets[id + 1], output);
  }

  private int findSlot(RowKey key, int hash) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      long entry = slots[slot];
      int nextId = (int) entry;
      if (entry == 0
          || ((int) (entry >>> 32) == hash
              && Arrays.equals(
                  keyBytes,
                  keyOffsets[nextId - 1],
                  keyOffsets[nextId],
                  key.getBytes(),
                  0,
                  key.getLength()))) {
        return slot;
      }
    }
  }

  private void doubleSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    int mask = slots.length - 1;
    for (long entry : oldSlots) {
      if (entry != 0) {
        int slot = (int) (entry >>> 32) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }
}
