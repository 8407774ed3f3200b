package io.crosswind.server.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import java.util.Arrays;

/** An open-addressing hash table that numbers distinct keys from 0 in the order of insertion. */
final class KeyTable {
  static final int ABSENT = -1;

  /**
   * Two values for each slot. The first has the hash in its high half and the key's ID + 1 in its
   * low half, and is 0 if the slot is empty. The second is {@link RowKey#packKey}, which saves two
   * cache misses for a short key.
   */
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

  /**
   * Returns the ID of each row's key. A new key is added if {@code addsKeys}, or else is ABSENT.
   */
  int[] lookUpBatch(Batch batch, RowKey key, boolean addsKeys) {
    key.setBatch(batch);
    int[] hashes = new int[batch.rowCount()];
    long[] packedKeys = new long[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      key.loadRow(row);
      hashes[row] = key.computeHash(0);
      packedKeys[row] = key.packKey();
    }
    // In a loop this short, the processor overlaps the cache misses of many rows.
    int[] ids = new int[hashes.length];
    for (int row = 0; row < ids.length; row++) {
      int slot = hashes[row] & (slots.length - 2);
      ids[row] = slots[slot + 1] == packedKeys[row] ? (int) slots[slot] - 1 : ABSENT;
    }
    for (int row = 0; row < ids.length; row++) {
      if (ids[row] == ABSENT || packedKeys[row] == RowKey.NOT_PACKED) {
        key.loadRow(row);
        ids[row] =
            addsKeys ? addKey(key, hashes[row]) : (int) slots[findSlot(key, hashes[row])] - 1;
      }
    }
    return ids;
  }

  private int addKey(RowKey key, int hash) {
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
    slots[slot + 1] = key.packKey();
    if (3 * keyCount > slots.length) {
      doubleSlots();
    }
    return keyCount - 1;
  }

  void writeKey(int id, BatchBuilder output) {
    RowKey.decodeKey(keyBytes, keyOffsets[id], keyOffsets[id + 1], output);
  }

  private int findSlot(RowKey key, int hash) {
    long packedKey = key.packKey();
    int mask = slots.length - 2;
    for (int slot = hash & mask; ; slot = (slot + 2) & mask) {
      long entry = slots[slot];
      if (entry == 0
          || ((int) (entry >>> 32) == hash
              && slots[slot + 1] == packedKey
              && (packedKey != RowKey.NOT_PACKED || hasBytes((int) entry - 1, key)))) {
        return slot;
      }
    }
  }

  private boolean hasBytes(int id, RowKey key) {
    return Arrays.equals(
        keyBytes, keyOffsets[id], keyOffsets[id + 1], key.getBytes(), 0, key.getLength());
  }

  private void doubleSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    int mask = slots.length - 2;
    for (int oldSlot = 0; oldSlot < oldSlots.length; oldSlot += 2) {
      if (oldSlots[oldSlot] != 0) {
        int slot = (int) (oldSlots[oldSlot] >>> 32) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 2) & mask;
        }
        slots[slot] = oldSlots[oldSlot];
        slots[slot + 1] = oldSlots[oldSlot + 1];
      }
    }
  }
}
