package io.crosswind.server.operator;

import io.crosswind.planner.plan.Operation;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.DecimalText;
import io.crosswind.server.batch.TextColumn;
import java.util.Arrays;

/** {@code count(*)} and {@code count(column)}. */
final class CountAccumulator implements Accumulator {
  private final Operation.AggregateCall call;
  private final DecimalText text = new DecimalText();
  private long[] counts = new long[0];

  CountAccumulator(Operation.AggregateCall call) {
    this.call = call;
  }

  @Override
  public void growTo(int groupCapacity) {
    counts = Arrays.copyOf(counts, groupCapacity);
  }

  @Override
  public void addBatch(Batch batch, int[] groupIds) {
    TextColumn values =
        call.function() == Operation.AggregateFunction.COUNT
            ? batch.columns().get(call.column())
            : null;
    for (int row = 0; row < groupIds.length; row++) {
      if (groupIds[row] != KeyTable.ABSENT && (values == null || !values.isNull(row))) {
        counts[groupIds[row]]++;
      }
    }
  }

  @Override
  public void writeResult(int groupId, BatchBuilder output, int outputColumn) {
    text.writeValue(counts[groupId], 0, output, outputColumn);
  }
}
