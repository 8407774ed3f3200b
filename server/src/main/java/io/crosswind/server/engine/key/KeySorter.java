package io.crosswind.server.engine.key;

import io.crosswind.server.batch.Vectors;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A stable sort of rows by their keys, word by word. It packs the leading bits of one word and a
 * row's position into a long, sorts those as primitives, and repeats that for each run of ties.
 */
public final class KeySorter {
  private static final int MAX_INSERTION_SORT_COUNT = 12;

  private static final int SAMPLE_ROW_COUNT = 4_096;

  /** Four standard deviations of the position of a sample's median. */
  private static final int SAMPLE_MARGIN = 128;

  private final Keys keys;
  private final int[] rows;
  private final int[] scratchRows;
  private final long[] codes;
  private final Deque<Run> unsortedRuns = new ArrayDeque<>();

  /** Rows whose keys agree in the words before {@code wordIndex}. */
  private record Run(int start, int end, int wordIndex) {}

  private KeySorter(Keys keys, int[] rows) {
    this.keys = keys;
    this.rows = rows;
    scratchRows = new int[rows.length];
    codes = new long[rows.length];
  }

  /** Returns the row indexes in the order of their keys. */
  public static int[] sortRows(Keys keys) {
    return sortSubset(keys, Vectors.listRows(0, keys.getRowCount()));
  }

  /**
   * Returns the rows at {@code position} and, if there is one, at the next position in the order of
   * {@code keys}. It sorts only the rows between two bounds from a sample, unless those miss the
   * positions.
   */
  public static int[] selectRows(Keys keys, int position) {
    int rowCount = keys.getRowCount();
    int end = Math.min(rowCount, position + 2);
    if (rowCount > 4 * SAMPLE_ROW_COUNT) {
      int[] sample = new SplittableRandom(rowCount).ints(SAMPLE_ROW_COUNT, 0, rowCount).toArray();
      sample = sortSubset(keys, sample);
      int center = (int) ((long) position * SAMPLE_ROW_COUNT / rowCount);
      int lowerRow = center < SAMPLE_MARGIN ? -1 : sample[center - SAMPLE_MARGIN];
      int upperRow = center + SAMPLE_MARGIN >= sample.length ? -1 : sample[center + SAMPLE_MARGIN];
      IntStream.Builder candidates = IntStream.builder();
      int belowCount = 0;
      for (int row = 0; row < rowCount; row++) {
        if (lowerRow >= 0 && keys.compareRows(row, keys, lowerRow) < 0) {
          belowCount++;
        } else if (upperRow < 0 || keys.compareRows(row, keys, upperRow) <= 0) {
          candidates.add(row);
        }
      }
      int[] rows = candidates.build().toArray();
      if (belowCount <= position && end <= belowCount + rows.length) {
        return Arrays.copyOfRange(sortSubset(keys, rows), position - belowCount, end - belowCount);
      }
    }
    return Arrays.copyOfRange(sortRows(keys), position, end);
  }

  /** Sorts {@code rows} in place, and returns them. */
  private static int[] sortSubset(Keys keys, int[] rows) {
    var sorter = new KeySorter(keys, rows);
    sorter.addRun(0, rows.length, 0);
    while (!sorter.unsortedRuns.isEmpty()) {
      sorter.sortRun(sorter.unsortedRuns.pop());
    }
    return rows;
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
