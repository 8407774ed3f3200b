package io.crosswind.server.engine.operator;

import com.google.common.math.LongMath;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.DictionaryVector;
import io.crosswind.server.engine.aggregate.Accumulator;
import io.crosswind.server.engine.aggregate.AggregateInput;
import io.crosswind.server.engine.expression.RowFilter;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.KeyTable;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The keys and the aggregate states of some groups. One thread changes it. */
final class GroupTable implements AutoCloseable {
  /** A full table that has the groups of fewer rows than this costs more than it saves. */
  private static final double MIN_HIT_FRACTION = 0.1;

  private static final int MAX_SKIPPED_BATCH_COUNT = 16;

  /** The states grow by about this much between two reservations. */
  private static final long MAX_UNRESERVED_BYTE_COUNT = 4 << 20;

  private final List<KeyColumn> keys;
  private final int maxGroupCount;
  private final List<Accumulator> accumulators;
  private final MemoryReservation memory;
  private final KeyTable keyTable = new KeyTable();

  /** The key values of the groups, in the order of their IDs. */
  private final List<Batch> keyBatches = new ArrayList<>();

  private long keyByteCount;
  private long accountedByteCount;
  private boolean isFull;
  private int skippedBatchCount;

  /** The keys are the first columns of the batches that the table reads. */
  GroupTable(
      StageContext context,
      List<KeyColumn> keys,
      List<Supplier<Accumulator>> factories,
      int maxGroupCount) {
    this.keys = keys;
    this.maxGroupCount = maxGroupCount;
    accumulators = factories.stream().map(Supplier::get).toList();
    memory = context.createReservation();
  }

  /** Aggregates rows. Once the table is full, the rows of new groups go to {@code overflow}. */
  void addRows(Batch batch, List<AggregateInput> inputs, Consumer<Batch> overflow) {
    long rowByteCount = batch.getExpandedByteCount() / Math.max(1, batch.rowCount());
    long growth = accumulators.stream().mapToLong(each -> each.estimateGrowth(rowByteCount)).sum();
    int stride = Math.clamp(MAX_UNRESERVED_BYTE_COUNT / Math.max(1, growth), 1, 1 << 30);
    for (int start = 0; start < batch.rowCount(); start += stride) {
      addSlice(
          batch.sliceRows(start, Math.min(batch.rowCount(), start + stride)), inputs, overflow);
    }
  }

  private void addSlice(Batch batch, List<AggregateInput> inputs, Consumer<Batch> overflow) {
    int[] groups = findGroups(batch, !isFull);
    Batch accepted = batch;
    if (isFull) {
      int[] rows = new int[groups.length];
      int[] overflowRows = new int[groups.length];
      int count = 0;
      for (int row = 0; row < rows.length; row++) {
        int group = groups[row];
        rows[count] = row;
        groups[count] = group;
        overflowRows[row - count] = row;
        count += group == KeyTable.ABSENT ? 0 : 1;
      }
      skippedBatchCount = count < MIN_HIT_FRACTION * rows.length ? MAX_SKIPPED_BATCH_COUNT : 0;
      if (count < rows.length) {
        overflow.accept(batch.filterRows(overflowRows, rows.length - count));
      }
      if (count == 0) {
        return;
      }
      groups = Arrays.copyOf(groups, count);
      accepted = RowFilter.viewRows(batch, rows, count);
    }
    for (AggregateInput input : inputs) {
      input.addRows(accepted, groups, accumulators.get(input.accumulatorIndex()));
    }
    reserveMemory();
  }

  /** Returns false for some batches after one that mostly overflowed. */
  boolean isWorthSearching() {
    skippedBatchCount = Math.max(-1, skippedBatchCount - 1);
    return skippedBatchCount < 0;
  }

  /** Adds the {@code sourceGroups} of {@code source}, whose key values are {@code sourceKeys}. */
  void mergeGroups(GroupTable source, Batch sourceKeys, int[] sourceGroups) {
    int[] groups = findGroups(sourceKeys.filterRows(sourceGroups, sourceGroups.length), true);
    for (int index = 0; index < accumulators.size(); index++) {
      Accumulator target = accumulators.get(index);
      Accumulator sourceAccumulator = source.accumulators.get(index);
      for (int position = 0; position < groups.length; position++) {
        target.mergeGroup(groups[position], sourceAccumulator, sourceGroups[position]);
      }
    }
  }

  /** Passes on each group's keys, followed by its results. */
  void emitGroups(Consumer<Batch> sink) {
    int start = 0;
    for (Batch keyBatch : keyBatches) {
      int end = start + keyBatch.rowCount();
      List<ColumnVector> results = new ArrayList<>();
      for (Accumulator accumulator : accumulators) {
        results.add(accumulator.computeResults(start, end));
      }
      sink.accept(keyBatch.appendColumns(results));
      start = end;
    }
  }

  /** The table must have a group. */
  Batch concatenateKeys() {
    return Batch.concatenate(keyBatches);
  }

  long[] copyHashes() {
    return keyTable.copyHashes();
  }

  int getGroupCount() {
    return keyTable.getKeyCount();
  }

  long getHeapByteCount() {
    return keyTable.getHeapByteCount()
        + keyByteCount
        + accumulators.stream().mapToLong(Accumulator::getHeapByteCount).sum();
  }

  @Override
  public void close() {
    memory.close();
  }

  private int[] findGroups(Batch batch, boolean mayInsert) {
    int previousCount = getGroupCount();
    if (keys.isEmpty() && previousCount == 1) {
      return new int[batch.rowCount()];
    }
    int[] combinations = combineCodes(batch);
    if (combinations != null) {
      return findGroupsOfCombinations(batch, combinations, mayInsert);
    }
    int[] groups = keyTable.findIds(Keys.encodeRows(batch, keys), mayInsert);
    if (getGroupCount() > previousCount) {
      int[] newRows = keyTable.listInsertedRows(groups, previousCount);
      Batch newKeys =
          new Batch(batch.rowCount(), List.copyOf(batch.vectors().subList(0, keys.size())))
              .filterRows(newRows, newRows.length);
      keyBatches.add(newKeys);
      // The second term is the copy that concatenateKeys creates.
      keyByteCount += newKeys.getHeapByteCount() + newKeys.getExpandedByteCount();
      accumulators.forEach(accumulator -> accumulator.ensureCapacity(getGroupCount()));
    }
    return groups;
  }

  /**
   * Returns a number below the row count that determines each row's keys, or null unless all are
   * small dictionaries.
   */
  private int @Nullable [] combineCodes(Batch batch) {
    List<DictionaryVector> dictionaries = new ArrayList<>();
    long combinationCount = 1;
    for (KeyColumn key : keys) {
      if (!(batch.vectors().get(key.index()) instanceof DictionaryVector dictionary)
          || !dictionary.hasFewEntries()) {
        return null;
      }
      dictionaries.add(dictionary);
      combinationCount =
          LongMath.saturatedMultiply(combinationCount, dictionary.getEntries().getRowCount() + 1L);
    }
    if (keys.isEmpty() || combinationCount >= batch.rowCount()) {
      return null;
    }
    int[] combinations = new int[batch.rowCount()];
    for (DictionaryVector dictionary : dictionaries) {
      int[] codes = dictionary.getCodes();
      int radix = dictionary.getEntries().getRowCount() + 1;
      for (int row = 0; row < codes.length; row++) {
        combinations[row] = combinations[row] * radix + codes[row] + 1;
      }
    }
    return combinations;
  }

  /** Looks up only the first row of each combination. Overwrites {@code combinations}. */
  private int[] findGroupsOfCombinations(Batch batch, int[] combinations, boolean mayInsert) {
    int[] numbers = new int[combinations.length];
    int[] firstRows = new int[combinations.length];
    int count = 0;
    for (int row = 0; row < combinations.length; row++) {
      if (numbers[combinations[row]] == 0) {
        firstRows[count++] = row;
        numbers[combinations[row]] = count;
      }
    }
    int[] groups =
        findGroups(
            new Batch(batch.rowCount(), batch.vectors().subList(0, keys.size()))
                .gather(firstRows, count),
            mayInsert);
    for (int row = 0; row < combinations.length; row++) {
      combinations[row] = groups[numbers[combinations[row]] - 1];
    }
    return combinations;
  }

  /** A full table takes no new groups, so only states that keep their values can grow further. */
  private void reserveMemory() {
    long byteCount = getHeapByteCount();
    if (isFull) {
      memory.grow(Math.max(0, byteCount - accountedByteCount), "the state of an aggregate");
    } else if (!memory.tryGrow(Math.max(0, byteCount - accountedByteCount))) {
      isFull = true;
      memory.growOverhead(Math.max(0, byteCount - accountedByteCount));
      // The states may double before they count as unable to spill.
      byteCount *= 2;
    }
    isFull |= getGroupCount() >= maxGroupCount;
    accountedByteCount = Math.max(accountedByteCount, byteCount);
  }
}
