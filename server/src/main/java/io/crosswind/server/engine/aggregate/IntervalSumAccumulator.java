package io.crosswind.server.engine.aggregate;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.value.Interval;
import java.util.Arrays;

/** {@code sum} and {@code avg} of intervals. */
final class IntervalSumAccumulator implements Accumulator {
  private static final int BYTES_PER_GROUP = 40;

  private final boolean isAverage;
  private long[] counts = new long[0];
  private Interval[] sums = new Interval[0];

  IntervalSumAccumulator(boolean isAverage) {
    this.isAverage = isAverage;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    int length = counts.length;
    if (groupCount > length) {
      counts = Arrays.copyOf(counts, Accumulators.computeCapacity(length, groupCount));
      sums = Arrays.copyOf(sums, counts.length);
      Arrays.fill(sums, length, sums.length, new Interval(0, 0, 0));
    }
  }

  @Override
  public void addValues(int[] groups, ColumnVector values) {
    ColumnVector intervals = Vectors.convert(values, VectorType.INTERVAL);
    for (int row = 0; row < groups.length; row++) {
      if (!intervals.isNull(row)) {
        sums[groups[row]] = sums[groups[row]].add(Words.readInterval(intervals, row));
        counts[groups[row]]++;
      }
    }
  }

  @Override
  public void mergeGroup(int group, Accumulator source, int sourceGroup) {
    var other = (IntervalSumAccumulator) source;
    sums[group] = sums[group].add(other.sums[sourceGroup]);
    counts[group] += other.counts[sourceGroup];
  }

  @Override
  public ColumnVector computeResults(int start, int end) {
    return Words.createIntervals(
        end - start,
        Accumulators.findEmptyGroups(counts, start, end),
        row ->
            isAverage ? sums[start + row].divide((double) counts[start + row]) : sums[start + row]);
  }

  @Override
  public long getHeapByteCount() {
    return (long) BYTES_PER_GROUP * counts.length;
  }
}
