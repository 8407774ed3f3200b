package io.crosswind.server.operator;

import io.crosswind.planner.plan.Operation;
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
  private final Operation.Inequality[] inequalities;
  private final List<Batch> batches = new ArrayList<>();
  private long batchByteCount;
  private int[] firstEntryByKey = new int[0];

  /** Three values for each entry: the next entry with the same key, the batch and the row. */
  private int[] entries = new int[0];

  private int entryCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int prefetchChecksum;

  JoinTable(Operation.HashJoin join) {
    key = new RowKey(join.buildKeys());
    inequalities = join.inequalities().toArray(Operation.Inequality[]::new);
  }

  void addBatch(Batch batch) {
    int[] keyIds = keys.lookUpBatch(batch, key, true);
    int capacity = firstEntryByKey.length;
    int requiredCapacity = Math.max(keys.getKeyCount(), entryCount + keyIds.length);
    if (requiredCapacity > capacity) {
      firstEntryByKey = Arrays.copyOf(firstEntryByKey, Math.max(requiredCapacity, 2 * capacity));
      Arrays.fill(firstEntryByKey, capacity, firstEntryByKey.length, KeyTable.ABSENT);
      entries = Arrays.copyOf(entries, 3 * firstEntryByKey.length);
    }
    for (int row = 0; row < batch.rowCount(); row++) {
      // A key with a NULL gets no entry, so it matches nothing.
      if (!key.hasNull(row)) {
        int keyId = keyIds[row];
        entries[3 * entryCount] = firstEntryByKey[keyId];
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

  /** Returns the first entry that matches each row, or {@link KeyTable#ABSENT}. */
  int[] findFirstEntries(Batch batch, RowKey probeKey) {
    int[] ids = keys.lookUpBatch(batch, probeKey, false);
    for (int row = 0; row < ids.length; row++) {
      ids[row] = ids[row] == KeyTable.ABSENT ? KeyTable.ABSENT : firstEntryByKey[ids[row]];
    }
    for (int row = 0; inequalities.length > 0 && row < ids.length; row++) {
      ids[row] = skipMismatches(ids[row], batch, row);
    }
    return ids;
  }

  /** Loads a column's values into the cache, with many misses in flight at once. */
  void prefetchValues(int[] entryIds, int column) {
    TextColumn[] columns = new TextColumn[batches.size()];
    Arrays.setAll(columns, index -> batches.get(index).columns().get(column));
    int checksum = 0;
    for (int entry : entryIds) {
      if (entry != KeyTable.ABSENT) {
        TextColumn values = columns[entries[3 * entry + 1]];
        int offset = values.getOffset(entries[3 * entry + 2]);
        checksum += offset < values.getBytes().length ? values.getBytes()[offset] : 0;
      }
    }
    prefetchChecksum = checksum;
  }

  /** Returns the next entry that matches a probe row, or {@link KeyTable#ABSENT}. */
  int findNextEntry(int entry, Batch batch, int row) {
    return skipMismatches(entries[3 * entry], batch, row);
  }

  private int skipMismatches(int firstEntry, Batch batch, int row) {
    int entry = firstEntry;
    while (entry != KeyTable.ABSENT && !satisfiesInequalities(entry, batch, row)) {
      entry = entries[3 * entry];
    }
    return entry;
  }

  private boolean satisfiesInequalities(int entry, Batch batch, int row) {
    for (Operation.Inequality inequality : inequalities) {
      TextColumn probe = batch.columns().get(inequality.probeColumn());
      TextColumn build =
          batches.get(entries[3 * entry + 1]).columns().get(inequality.buildColumn());
      int buildRow = entries[3 * entry + 2];
      if (probe.isNull(row)
          || build.isNull(buildRow)
          || Arrays.equals(
              probe.getBytes(),
              probe.getOffset(row),
              probe.getOffset(row + 1),
              build.getBytes(),
              build.getOffset(buildRow),
              build.getOffset(buildRow + 1))) {
        return false;
      }
    }
    return true;
  }

  void copyValue(int entry, int column, BatchBuilder output, int outputColumn) {
    TextColumn values = batches.get(entries[3 * entry + 1]).columns().get(column);
    output.copyValue(outputColumn, values, entries[3 * entry + 2]);
  }
}
