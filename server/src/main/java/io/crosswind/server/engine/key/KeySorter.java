package io.crosswind.server.engine.key;

import io.crosswind.server.batch.Vectors;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * A stable sort of rows by their keys, word by word. It packs the leading bits of one word and a
 * row's position into a long, sorts those as primitives, and repeats that for each run of ties.
 */
public final class KeySorter {
  private static final int MAX_INSERTION_SORT_COUNT = 12;

  private final Keys keys;
  private final int[] rows;
  private final int[] scratchRows;
  private final long[] codes;
  private final Deque<Run> unsortedRuns = new ArrayDeque<>();

  /** Rows whose keys agree in the words before {@code wordIndex}. */
  private record Run(int start, int end, int wordIndex) {}

  private KeySorter(Keys keys) {
    this.keys = keys;
    rows = Vectors.listRows(0, keys.getRowCount());
    scratchRows = new int[rows.length];
    codes = new long[rows.length];
  }

  /** Returns the row indexes in the order of their keys. */
  public static int[] sortRows(Keys keys) {
    var sorter = new KeySorter(keys);
    sorter.addRun(0, keys.getRowCount(), 0);
    while (!sorter.unsortedRuns.isEmpty()) {
      sorter.sortRun(sorter.unsortedRuns.pop());
    }
    return sorter.rows;
  }

  private void addRun(int start, int end, int wordIndex) {
    if (end - start <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(start, end);
    } else if (keys.getStart(rows[start]) + wordIndex < keys.getStart(rows[start] + 1)) {
      unsortedRuns.push(new Run(start, end, wordIndex));
    }
  }

  private void sortRun(Run run) {
    int start = run.start();
    int end = run.end();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = start; index < end; index++) {
      long word = keys.words[keys.getStart(rows[index]) + run.wordIndex()];
      codes[index] = word;
      min = Math.min(min, word);
      max = Math.max(max, word);
    }
    if (min == max) {
      addRun(start, end, run.wordIndex() + 1);
      return;
    }
    int positionBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(end - start);
    int droppedBitCount = Math.max(0, positionBitCount + 1 - Long.numberOfLeadingZeros(max - min));
    for (int index = start; index < end; index++) {
      codes[index] =
          (((codes[index] - min) >>> droppedBitCount) << positionBitCount) | (index - start);
    }
    Arrays.sort(codes, start, end);
    System.arraycopy(rows, start, scratchRows, start, end - start);
    for (int index = start; index < end; index++) {
      rows[index] = scratchRows[start + (int) (codes[index] & ((1L << positionBitCount) - 1))];
    }
    for (int tieStart = start, index = start + 1; index <= end; index++) {
      if (index == end || (codes[index] ^ codes[tieStart]) >>> positionBitCount != 0) {
        addRun(tieStart, index, run.wordIndex() + (droppedBitCount == 0 ? 1 : 0));
        tieStart = index;
      }
    }
  }

  private void sortByInsertion(int start, int end) {
    for (int index = start + 1; index < end; index++) {
      int row = rows[index];
      int position = index;
      for (; position > start && keys.compareRows(rows[position - 1], keys, row) > 0; position--) {
        rows[position] = rows[position - 1];
      }
      rows[position] = row;
    }
  }
}
