package io.crosswind.server.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;

/** The state of one aggregate call for every group. */
interface Accumulator {
  /** Makes room for the groups below {@code groupCapacity}. */
  void growTo(int groupCapacity);

  /** Adds each row to its group, and skips rows whose group is {@link KeyTable#ABSENT}. */
  void addBatch(Batch batch, int[] groupIds);

  void writeResult(int groupId, BatchBuilder output, int outputColumn);
}
