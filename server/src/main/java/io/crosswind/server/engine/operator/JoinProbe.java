package io.crosswind.server.engine.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.expression.RowFilter;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.operator.JoinDefinition.Output;
import io.crosswind.server.engine.runtime.BatchSizes;
import io.crosswind.server.engine.runtime.StageContext;
import io.crosswind.server.engine.runtime.TaskRunner;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins batches of one input with a {@link JoinTable} of the other. Thread-safe. */
final class JoinProbe {
  private final StageContext context;
  private final JoinDefinition definition;
  private final Set<Output> outputs;
  private final JoinTable table;
  private final boolean isTableLeft;
  private final Consumer<Batch> sink;

  /** Empty unless rows of the table are returned alone. Tasks only ever store true. */
  private final boolean[] matchedTableRows;

  private final boolean needsFirstMatchOnly;

  /** Whether probes only find out which rows of the table have a match. */
  private final boolean marksTableRowsOnly;

  private final Consumer<Pairs> pairFinder;

  JoinProbe(
      StageContext context,
      JoinDefinition definition,
      Set<Output> outputs,
      JoinTable table,
      boolean isTableLeft,
      Consumer<Batch> sink) {
    this.context = context;
    this.definition = definition;
    this.outputs = outputs;
    this.table = table;
    this.isTableLeft = isTableLeft;
    this.sink = sink;
    matchedTableRows =
        new boolean[returnsRowsAlone(outputs, isTableLeft) ? table.rows.rowCount() : 0];
    needsFirstMatchOnly = !outputs.contains(Output.PAIRS) && matchedTableRows.length == 0;
    marksTableRowsOnly =
        !outputs.contains(Output.PAIRS)
            && !returnsRowsAlone(outputs, !isTableLeft)
            && matchedTableRows.length > 0;
    pairFinder = createPairFinder();
  }

  private Consumer<Pairs> createPairFinder() {
    RangeCondition range = definition.range();
    if (range != null && table.rows.rowCount() > 0) {
      return createRangeFinder(range);
    }
    if (!definition.alternatives().isEmpty() && table.rows.rowCount() > 0) {
      var index = new DisjunctionIndex(context, definition, isTableLeft, table.rows);
      return pairs -> index.findPairs(pairs.batch, pairs);
    }
    return marksTableRowsOnly && definition.residual() != null
        ? this::findUnmatchedPairs
        : this::findEqualPairs;
  }

  /** Returns whether the join returns rows of one input without a row of the other. */
  static boolean returnsRowsAlone(Set<Output> outputs, boolean isLeft) {
    return isLeft
        ? outputs.contains(Output.MATCHED_LEFT) || outputs.contains(Output.UNMATCHED_LEFT)
        : outputs.contains(Output.UNMATCHED_RIGHT);
  }

  void probeBatch(Batch batch) {
    var pairs = new Pairs(batch);
    pairFinder.accept(pairs);
    pairs.flush();
    if (returnsRowsAlone(outputs, !isTableLeft)) {
      emitRowsAlone(batch, !isTableLeft, pairs.matchedRows, 0, batch.rowCount());
    }
  }

  /** Sorts the points once if they are in the table, and otherwise those of each batch. */
  private Consumer<Pairs> createRangeFinder(RangeCondition range) {
    if (range.isPointLeft() == isTableLeft) {
      RangeCondition.SortedPoints points = range.sortPoints(table.rows);
      int[] skips = new int[marksTableRowsOnly ? points.rows().length : 0];
      return pairs ->
          RangeCondition.findRanges(
              points,
              range.encodeBounds(pairs.batch),
              (row, tableRows, start, end) ->
                  pairs.addRange(row, false, tableRows, start, end, skips));
    }
    RangeCondition.Bounds bounds = range.encodeBounds(table.rows);
    return pairs -> {
      int[] skips = new int[needsFirstMatchOnly ? pairs.batch.rowCount() : 0];
      RangeCondition.findRanges(
          range.sortPoints(pairs.batch),
          bounds,
          (tableRow, rows, start, end) -> pairs.addRange(tableRow, true, rows, start, end, skips));
    };
  }

  /** Pairs each row with the table rows that have no match yet. */
  private void findUnmatchedPairs(Pairs pairs) {
    Keys keys = Keys.encodeRows(pairs.batch, definition.getKeys(!isTableLeft));
    long[] codes = keys.computeCodes();
    int[] rows = new int[codes.length];
    int[] heads = new int[codes.length];
    int count = findChains(codes, definition.findNullKeys(pairs.batch, !isTableLeft), rows, heads);
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      for (int tableRow = heads[index] - 1;
          tableRow >= 0;
          tableRow = table.findNextUnmatchedRow(tableRow, matchedTableRows)) {
        if (!matchedTableRows[tableRow]
            && table.codes[tableRow] == codes[row]
            && table.hasEqualKey(tableRow, keys, row)) {
          pairs.addPair(row, tableRow);
        }
      }
    }
  }

  /** Walks all rows' chains one link at a time, so that their cache misses overlap. */
  private void findEqualPairs(Pairs pairs) {
    Batch batch = pairs.batch;
    Keys keys = Keys.encodeRows(batch, definition.getKeys(!isTableLeft));
    long[] codes = keys.computeCodes();
    int[] rows = new int[codes.length];
    int[] links = new int[codes.length];
    int count = findChains(codes, definition.findNullKeys(batch, !isTableLeft), rows, links);

    // Without a residual, whoever matched a row of the table goes on to match its duplicates.
    boolean stopsAtMatchedRow =
        !outputs.contains(Output.PAIRS)
            && matchedTableRows.length > 0
            && definition.residual() == null;
    int[] matchRows = new int[count];
    int[] matchTableRows = new int[count];
    while (count > 0) {
      int matchCount = 0;
      int remainingCount = 0;
      // No branch here depends on a load from the table, so that the loads overlap.
      for (int index = 0; index < count; index++) {
        int row = rows[index];
        int tableRow = links[index] - 1;
        int link = table.links[tableRow];
        long difference = table.codes[tableRow] ^ codes[row];
        int isMatch = (int) (~(difference | -difference) >>> 63);
        if (needsFirstMatchOnly && pairs.matchedRows[row]) {
          continue;
        }
        if (stopsAtMatchedRow && isMatch == 1 && table.hasEqualKey(tableRow, keys, row)) {
          if (matchedTableRows[tableRow]) {
            continue;
          }
          matchedTableRows[tableRow] = true;
        }
        matchRows[matchCount] = row;
        matchTableRows[matchCount] = tableRow;
        matchCount += isMatch;
        rows[remainingCount] = row;
        links[remainingCount] = link;
        remainingCount += -link >>> 31;
      }
      count = remainingCount;
      pairs.addPairs(
          matchRows,
          matchTableRows,
          table.retainEqualKeys(matchTableRows, keys, matchRows, matchCount));
      if (needsFirstMatchOnly && definition.residual() == null) {
        pairs.flush();
      }
    }
  }

  /** Returns the rows of the table that are returned alone. All probes must have ended. */
  void emitTableRows(TaskRunner runner) {
    int stride = BatchSizes.computeMaxRowCount(table.maxRowByteCount);
    int rowCount = matchedTableRows.length;
    runner.runTasks(
        Math.ceilDiv(rowCount, stride),
        rowCount,
        index ->
            emitRowsAlone(
                table.rows,
                isTableLeft,
                matchedTableRows,
                index * stride,
                Math.min(rowCount, (index + 1) * stride)));
  }

  private int findChains(long[] codes, BitSet nullKeys, int[] rows, int[] links) {
    int[] slots = table.slots;
    int[] rowSlots = table.findSlots(codes);
    for (int row = 0; row < codes.length; row++) {
      links[row] = slots[rowSlots[row]];
    }
    for (int row = nullKeys.nextSetBit(0); row >= 0; row = nullKeys.nextSetBit(row + 1)) {
      links[row] = 0;
    }
    int count = 0;
    for (int row = 0; row < codes.length; row++) {
      int link = links[row];
      rows[count] = row;
      links[count] = link;
      count += -link >>> 31;
    }
    return count;
  }

  private void emitRowsAlone(Batch batch, boolean isLeft, boolean[] isMatched, int start, int end) {
    boolean returnsMatched = outputs.contains(Output.MATCHED_LEFT);
    int[] rows = new int[end - start];
    int count = 0;
    for (int row = start; row < end; row++) {
      rows[count] = row;
      count += isMatched[row] == returnsMatched ? 1 : 0;
    }
    if (count > 0) {
      Side side = new Side(batch, rows);
      sink.accept(
          viewPairs(isLeft ? side : null, isLeft ? null : side, count)
              .selectColumns(definition.outputColumns()));
    }
  }

  /** Returns rows whose columns are copied when they are read. A side that is null is NULL. */
  private Batch viewPairs(@Nullable Side left, @Nullable Side right, int count) {
    return new Batch(
        count,
        new AbstractList<ColumnVector>() {
          @Override
          public ColumnVector get(int column) {
            boolean isLeft = column < definition.leftColumnCount();
            Side side = isLeft ? left : right;
            return side == null
                ? Vectors.createNulls(definition.types().get(column), count)
                : side.batch()
                    .vectors()
                    .get(isLeft ? column : column - definition.leftColumnCount())
                    .gather(side.rows(), count);
          }

          @Override
          public int size() {
            return definition.types().size();
          }
        });
  }

  private record Side(Batch batch, int[] rows) {}

  /** The pairs with equal keys that one batch has found and not yet passed on. */
  private final class Pairs implements DisjunctionIndex.PairConsumer {
    private static final int MIN_CAPACITY = 256;

    /** A row that needs one match tries this many candidates before all the others. */
    private static final int FIRST_CHECK_PAIR_COUNT = 32;

    final boolean[] matchedRows;
    private final Batch batch;
    private final int maxCount;
    private int[] rows;
    private int[] tableRows;
    private int count;

    Pairs(Batch batch) {
      this.batch = batch;
      matchedRows = new boolean[batch.rowCount()];
      maxCount = BatchSizes.computeMaxRowCount(batch.getMaxRowByteCount() + table.maxRowByteCount);
      rows = new int[Math.min(maxCount, Math.max(MIN_CAPACITY, batch.rowCount()))];
      tableRows = new int[rows.length];
    }

    void addPairs(int[] newRows, int[] newTableRows, int newCount) {
      for (int start = 0; start < newCount; ) {
        int length = Math.min(newCount - start, rows.length - count);
        System.arraycopy(newRows, start, rows, count, length);
        System.arraycopy(newTableRows, start, tableRows, count, length);
        start += length;
        count += length;
        flushIfFull();
      }
    }

    @Override
    public boolean needsPairs(int row) {
      return !needsFirstMatchOnly || !matchedRows[row];
    }

    @Override
    public int findNextRow(JoinTable index, int tableRow) {
      return marksTableRowsOnly
          ? index.findNextUnmatchedRow(tableRow, matchedTableRows)
          : index.links[tableRow] - 1;
    }

    @Override
    public void acceptPair(int row, int tableRow, int earlierPairCount) {
      if (!marksTableRowsOnly || !matchedTableRows[tableRow]) {
        addPair(row, tableRow);
      }
      if (needsFirstMatchOnly && earlierPairCount == FIRST_CHECK_PAIR_COUNT) {
        flush();
      }
    }

    void addPair(int row, int tableRow) {
      rows[count] = row;
      tableRows[count++] = tableRow;
      flushIfFull();
    }

    /**
     * Pairs {@code boundsRow} with {@code pointRows[start, end)}, without the rows that need no
     * further match.
     *
     * @param skips for each position, how many matched points are known to follow it; empty if a
     *     point needs all its matches
     */
    void addRange(
        int boundsRow, boolean areBoundsInTable, int[] pointRows, int start, int end, int[] skips) {
      boolean[] matchedBounds = areBoundsInTable ? matchedTableRows : matchedRows;
      boolean[] matchedPoints = areBoundsInTable ? matchedRows : matchedTableRows;
      boolean stopsAtMatch = areBoundsInTable ? marksTableRowsOnly : needsFirstMatchOnly;
      for (int index = start; index < end && !(stopsAtMatch && matchedBounds[boundsRow]); index++) {
        if (skips.length > 0 && matchedPoints[pointRows[index]]) {
          int lastIndex = index + skips[index];
          while (lastIndex + 1 < end && matchedPoints[pointRows[lastIndex + 1]]) {
            lastIndex += 1 + skips[lastIndex + 1];
          }
          compressSkips(skips, index, lastIndex);
          index = lastIndex;
          continue;
        }
        addPair(
            areBoundsInTable ? pointRows[index] : boundsRow,
            areBoundsInTable ? boundsRow : pointRows[index]);
        if (stopsAtMatch && index - start == FIRST_CHECK_PAIR_COUNT) {
          flush();
        }
      }
    }

    private static void compressSkips(int[] skips, int firstIndex, int lastIndex) {
      for (int index = firstIndex; index < lastIndex; ) {
        int nextIndex = index + 1 + skips[index];
        skips[index] = lastIndex - index;
        index = nextIndex;
      }
    }

    private void flushIfFull() {
      if (count == rows.length) {
        flush();
        if (rows.length < maxCount) {
          rows = new int[Math.min(maxCount, 2 * rows.length)];
          tableRows = new int[rows.length];
        }
      }
    }

    void flush() {
      if (count == 0) {
        return;
      }
      context.checkProgress();
      RowFilter residual = definition.residual();
      if (residual != null) {
        int[] passing = residual.selectRows(viewRows());
        count = passing.length;
        for (int index = 0; index < count; index++) {
          rows[index] = rows[passing[index]];
          tableRows[index] = tableRows[passing[index]];
        }
      }
      for (int index = 0; index < count; index++) {
        matchedRows[rows[index]] = true;
      }
      for (int index = 0; index < count && matchedTableRows.length > 0; index++) {
        matchedTableRows[tableRows[index]] = true;
      }
      if (count > 0 && outputs.contains(Output.PAIRS)) {
        sink.accept(viewRows().selectColumns(definition.outputColumns()));
      }
      count = 0;
    }

    private Batch viewRows() {
      var probeSide = new Side(batch, rows);
      var tableSide = new Side(table.rows, tableRows);
      return isTableLeft
          ? viewPairs(tableSide, probeSide, count)
          : viewPairs(probeSide, tableSide, count);
    }
  }
}
