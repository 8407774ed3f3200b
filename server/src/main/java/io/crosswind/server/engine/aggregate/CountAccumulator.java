package io.crosswind.server.engine.aggregate;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import java.util.Arrays;
import java.util.BitSet;

/** {@code count}. */
final class CountAccumulator implements Accumulator {
  private long[] counts = new long[0];

  @Override
  public void ensureCapacity(int groupCount) {
    if (groupCount > counts.length) {
      counts = Arrays.copyOf(counts, Accumulators.computeCapacity(counts.length, groupCount));
    }
  }

  @Override
  public void addValues(int[] groups, ColumnVector values) {
    for (int group : groups) {
      counts[group]++;
    }
    BitSet nulls = values.getNulls();
    for (int row = nulls.nextSetBit(0); row >= 0; row = nulls.nextSetBit(row + 1)) {
      counts[groups[row]]--;
    }
  }

  @Override
  public void mergeGroup(int group, Accumulator source, int sourceGroup) {
    counts[group] += ((CountAccumulator) source).counts[sourceGroup];
  }

  @Override
  public ColumnVector computeResults(int start, int end) {
    return new LongVector(VectorType.INTEGER, Arrays.copyOfRange(counts, start, end), new BitSet());
  }

  @Override
  public long getHeapByteCount() {
    return (long) Long.BYTES * counts.length;
  }
}
