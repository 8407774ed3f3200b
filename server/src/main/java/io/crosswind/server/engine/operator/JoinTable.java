package io.crosswind.server.engine.operator;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.TaskRunner;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One input of a join, in chains of the rows whose keys fall into one slot. Tasks insert rows
 * without locks (Leis et al., <i>Morsel-Driven Parallelism</i>, 2014).
 */
final class JoinTable {
  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final ColumnVector UNUSED_COLUMN = Vectors.createNulls(VectorType.OPAQUE, 0);

  /** Codes that differ only in this many low bits never share a slot. */
  private static final int RUN_BIT_COUNT = 10;

  /** A link is a row's index + 1, or 0 at the end of a chain. */
  final int[] slots;

  final int[] links;
  final long[] codes;
  final Batch rows;
  final long maxRowByteCount;

  /** Null if every key is one word, which is its code. */
  private final @Nullable Keys keys;

  JoinTable(TaskRunner runner, JoinDefinition definition, boolean isLeft, List<Batch> batches) {
    int[] firstRows = new int[batches.size() + 1];
    for (int index = 0; index < batches.size(); index++) {
      firstRows[index + 1] = firstRows[index] + batches.get(index).rowCount();
    }
    int rowCount = firstRows[batches.size()];
    slots = new int[Integer.highestOneBit(Math.max(1, 3 * rowCount))];
    links = new int[rowCount];
    codes = new long[rowCount];
    int firstColumn = isLeft ? 0 : definition.leftColumnCount();
    int columnCount =
        isLeft ? definition.leftColumnCount() : definition.types().size() - firstColumn;
    ColumnVector[] columns = new ColumnVector[columnCount];
    Arrays.fill(columns, UNUSED_COLUMN);
    Keys[] keyParts = new Keys[batches.size()];
    var rowByteCount = new AtomicLong();
    runner.runTasks(
        columnCount + batches.size(),
        rowCount,
        task -> {
          int index = task - columnCount;
          if (index >= 0) {
            keyParts[index] = Keys.encodeRows(batches.get(index), definition.getKeys(isLeft));
            insertRows(
                keyParts[index].computeCodes(),
                definition.findNullKeys(batches.get(index), isLeft),
                firstRows[index]);
          } else if (rowCount > 0 && definition.usedColumns().contains(firstColumn + task)) {
            columns[task] = Batch.concatenateColumn(batches, task);
            rowByteCount.addAndGet(columns[task].getMaxValueByteCount());
          }
        });
    rows = new Batch(rowCount, List.of(columns));
    maxRowByteCount = rowByteCount.get();
    keys =
        Stream.of(keyParts).allMatch(Keys::hasSingleWords)
            ? null
            : Keys.concatenate(List.of(keyParts));
  }

  /**
   * Returns the slot of each code. Consecutive integers get consecutive slots, so inputs in the
   * order of a serial key read the table sequentially.
   */
  int[] findSlots(long[] rowCodes) {
    int[] rowSlots = new int[rowCodes.length];
    int mask = slots.length - 1;
    for (int row = 0; row < rowSlots.length; row++) {
      rowSlots[row] = (int) (rowCodes[row] + Keys.mixBits(rowCodes[row] >>> RUN_BIT_COUNT)) & mask;
    }
    return rowSlots;
  }

  /**
   * Returns the next row of {@code row}'s chain that has no match, or -1, and unlinks those before
   * it. Tasks may overwrite each other's links, because each link skips only matched rows.
   */
  int findNextUnmatchedRow(int row, boolean[] matchedRows) {
    int link = links[row];
    while (link != 0 && matchedRows[link - 1]) {
      link = links[link - 1];
      links[row] = link;
    }
    return link - 1;
  }

  /** Returns whether two keys whose codes are equal are equal. */
  boolean hasEqualKey(int row, Keys probeKeys, int probeRow) {
    return keys == null
        ? probeKeys.isSingleWord(probeRow)
        : keys.compareRows(row, probeKeys, probeRow) == 0;
  }

  /** Moves the pairs with equal keys, of {@code count} pairs with equal codes, to the front. */
  int retainEqualKeys(int[] tableRows, Keys probeKeys, int[] probeRows, int count) {
    if (keys == null && probeKeys.hasSingleWords()) {
      return count;
    }
    long[] firstWords = keys == null ? new long[0] : keys.loadFirstWords(tableRows, count);
    int equalCount = 0;
    for (int index = 0; index < count; index++) {
      if ((firstWords.length == 0 || firstWords[index] == probeKeys.getFirstWord(probeRows[index]))
          && hasEqualKey(tableRows[index], probeKeys, probeRows[index])) {
        tableRows[equalCount] = tableRows[index];
        probeRows[equalCount++] = probeRows[index];
      }
    }
    return equalCount;
  }

  private void insertRows(long[] rowCodes, BitSet nullKeys, int firstRow) {
    System.arraycopy(rowCodes, 0, codes, firstRow, rowCodes.length);
    int[] rowSlots = findSlots(rowCodes);
    // Plain loads overlap their cache misses, which the atomic exchanges would take one by one.
    for (int row = 0; row < rowCodes.length; row++) {
      links[firstRow + row] = slots[rowSlots[row]];
    }
    for (int row = 0; row < rowCodes.length; row++) {
      if (!nullKeys.get(row)) {
        links[firstRow + row] = (int) SLOTS.getAndSet(slots, rowSlots[row], firstRow + row + 1);
      }
    }
  }
}
