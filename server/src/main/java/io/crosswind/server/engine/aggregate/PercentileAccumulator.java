package io.crosswind.server.engine.aggregate;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.KeySorter;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.value.Interval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * {@code percentile_cont} and {@code percentile_disc}. It keeps the vectors that it was given, and
 * for each group the positions of its values in them.
 */
final class PercentileAccumulator implements Accumulator {
  /** For each byte of a value: the vector, and the copy and the key of a group's values. */
  private static final int WORKING_SET_FACTOR = 3;

  private final VectorType type;
  private final boolean isDescending;
  private final boolean isContinuous;
  private final double fraction;
  private final List<List<Part>> partsByGroup = new ArrayList<>();
  private long byteCount;

  /** The values of {@code vector} at {@code rows[start, end)}. */
  private record Part(ColumnVector vector, int[] rows, int start, int end) {}

  PercentileAccumulator(
      VectorType type, boolean isDescending, boolean isContinuous, double fraction) {
    this.type = type;
    this.isDescending = isDescending;
    this.isContinuous = isContinuous;
    this.fraction = fraction;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    while (partsByGroup.size() < groupCount) {
      partsByGroup.add(new ArrayList<>());
      byteCount += 64;
    }
  }

  @Override
  public void addValues(int[] groups, ColumnVector values) {
    ColumnVector vector = Vectors.convert(values, type);
    long[] entries = new long[groups.length - vector.getNulls().cardinality()];
    for (int row = 0, count = 0; count < entries.length; row++) {
      if (!vector.isNull(row)) {
        entries[count++] = ((long) groups[row] << Integer.SIZE) | row;
      }
    }
    Arrays.sort(entries);
    int[] rows = new int[entries.length];
    for (int start = 0, index = 0; index < entries.length; index++) {
      rows[index] = (int) entries[index];
      if (index + 1 == entries.length
          || (entries[index + 1] ^ entries[index]) >>> Integer.SIZE != 0) {
        partsByGroup.get(groups[rows[index]]).add(new Part(vector, rows, start, index + 1));
        byteCount += 32;
        start = index + 1;
      }
    }
    byteCount +=
        WORKING_SET_FACTOR * vector.getExpandedByteCount() + (long) Integer.BYTES * rows.length;
  }

  @Override
  public void mergeGroup(int group, Accumulator source, int sourceGroup) {
    partsByGroup.get(group).addAll(((PercentileAccumulator) source).partsByGroup.get(sourceGroup));
  }

  @Override
  public ColumnVector computeResults(int start, int end) {
    return Vectors.concatenate(
        partsByGroup.subList(start, end).stream().map(this::computePercentile).toList());
  }

  @Override
  public long getHeapByteCount() {
    return byteCount;
  }

  private ColumnVector computePercentile(List<Part> parts) {
    if (parts.isEmpty()) {
      return Vectors.createNulls(type, 1);
    }
    ColumnVector values =
        Vectors.concatenate(
            parts.stream()
                .map(part ->
                    part.vector()
                        .gather(
                            Arrays.copyOfRange(part.rows(), part.start(), part.end()),
                            part.end() - part.start()))
                .toList());
    int count = values.getRowCount();
    Keys keys =
        Keys.encodeRows(
            new Batch(count, List.of(values)),
            List.of(new KeyColumn(0, type, isDescending, false)));
    double position =
        isContinuous ? fraction * (count - 1) : Math.max(0, Math.ceil(fraction * count) - 1);
    int[] rows = KeySorter.selectRows(keys, (int) position);
    int lower = rows[0];
    double proportion = position - Math.floor(position);
    if (proportion == 0) {
      return values.gather(new int[] {lower}, 1);
    }
    int upper = rows[1];
    if (type == VectorType.INTERVAL) {
      Interval first = Words.readInterval(values, lower);
      return Words.createIntervals(
          1,
          new BitSet(),
          _ -> Words.readInterval(values, upper).subtract(first).multiply(proportion).add(first));
    }
    long[] words = Words.readWords(values, type);
    double first = Double.longBitsToDouble(words[lower]);
    return Words.createWords(
        type,
        1,
        new BitSet(),
        _ ->
            Double.doubleToLongBits(
                first + proportion * (Double.longBitsToDouble(words[upper]) - first)));
  }
}
