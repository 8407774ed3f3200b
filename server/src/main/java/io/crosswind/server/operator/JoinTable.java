package io.crosswind.server.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.TextColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The build rows of a hash join, chained by key. Entries are numbered from 0. */
final class JoinTable {
  private final KeyTable keys = new KeyTable();
  private final RowKey key;
  private final List<Batch> batches = new ArrayList<>();
  private long batchByteCount;
  private int[] firstEntryByKey = new int[16];

  /** Three values for each entry: the next entry with the same key, the batch and the row. */
  private int[] entries = new int[48];

  private int entryCount;

  JoinTable(List<Integer> keyColumns) {
    key = new RowKey(keyColumns);
  }

  void addBatch(Batch batch) {
    key.setBatch(batch);
    int maxEntryCount = entryCount + batch.rowCount();
    if (maxEntryCount > firstEntryByKey.length) {
      firstEntryByKey = Arrays.copyOf(firstEntryByKey, Math.max(maxEntryCount, 2 * entryCount));
      entries = Arrays.copyOf(entries, 3 * firstEntryByKey.length);
    }
    for (int row = 0; row < batch.rowCount(); row++) {
      if (key.loadRow(row)) {
        int keyCount = keys.getKeyCount();
        int keyId = keys.addKey(key);
        entries[3 * entryCount] = keyId == keyCount ? KeyTable.ABSENT : firstEntryByKey[keyId];
        entries[3 * entryCount + 1] = batches.size();
        entries[3 * entryCount + 2] = row;
        firstEntryByKey[keyId] = entryCount++;
      }
    }
    batches.add(batch);
    batchByteCount += batch.getHeapByteCount();
  }

  List<Batch> getBatches() {
    return batches;
  }

  long getHeapByteCount() {
    return keys.getHeapByteCount() + batchByteCount + 16L * firstEntryByKey.length;
  }

  /** Returns the first entry whose key equals {@code probeKey}, or {@link KeyTable#ABSENT}. */
  int findFirstEntry(RowKey probeKey) {
    int keyId = keys.findKey(probeKey);
    return keyId == KeyTable.ABSENT ? KeyTable.ABSENT : firstEntryByKey[keyId];
  }

  int getNextEntry(int entry) {
    return entries[3 * entry];
  }

  void copyValue(int entry, int column, BatchBuilder output, int outputColumn) {
    TextColumn values = batches.get(entries[3 * entry + 1]).columns().get(column);
    output.copyValue(outputColumn, values, entries[3 * entry + 2]);
  }
}
