package io.crosswind.server.engine.aggregate;

import io.crosswind.server.batch.ColumnVector;

/** The state of one aggregate call for groups that are numbered from 0. */
public interface Accumulator {
  /** Makes room for the groups below {@code groupCount}, which start empty. */
  void ensureCapacity(int groupCount);

  /** Adds each value that is not NULL to the group at the same index of {@code groups}. */
  void addValues(int[] groups, ColumnVector values);

  /** Adds the values of a group of {@code source}, an accumulator of the same call. */
  void mergeGroup(int group, Accumulator source, int sourceGroup);

  /** Returns the results of the groups from {@code start} up to {@code end}. */
  ColumnVector computeResults(int start, int end);

  long getHeapByteCount();

  /** Returns roughly the most by which one input row of {@code rowByteCount} grows the state. */
  default long estimateGrowth(long rowByteCount) {
    return 64;
  }
}
