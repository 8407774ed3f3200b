package io.crosswind.server.operator;

import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.Spool;
import java.util.List;

/** A hash aggregation. Once memory is full, rows of new groups spill and are grouped afterwards. */
final class AggregateOperator {
  private static final int ACCUMULATOR_BYTES_PER_GROUP = 16;

  private final OperatorContext context;
  private final Operation.Aggregate aggregate;
  private final int inputColumnCount;
  private final BatchBuilder output;

  AggregateOperator(
      OperatorContext context, Operation.Aggregate aggregate, Input input, BatchBuilder output) {
    this.context = context;
    this.aggregate = aggregate;
    this.output = output;
    inputColumnCount = input.types().size();
  }

  void aggregateRows(BatchSource input, int depth) {
    try (var overflow =
        new HashPartitions(context, aggregate.groupColumns(), inputColumnCount, depth)) {
      aggregateInMemory(input, overflow);
      overflow.finish();
      for (Spool rows : overflow.listSpools()) {
        if (rows.getRowCount() > 0) {
          aggregateRows(rows.openReader(context.cancellation()), depth + 1);
        }
      }
    }
  }

  private void aggregateInMemory(BatchSource input, HashPartitions overflow) {
    var groups = new KeyTable();
    var key = new RowKey(aggregate.groupColumns());
    if (aggregate.groupColumns().isEmpty()) {
      // Without GROUP BY there is one group, even if there is no row.
      groups.lookUpBatch(new Batch(1, List.of()), key, true);
    }
    List<Accumulator> accumulators =
        aggregate.calls().stream().map(AggregateOperator::createAccumulator).toList();
    accumulators.forEach(accumulator -> accumulator.growTo(1));
    int groupCapacity = 1;
    boolean isFull = false;
    try (var memory = new MemoryReservation(context.memoryBudget())) {
      for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
        int[] groupIds = groups.lookUpBatch(batch, key, !isFull);
        if (groups.getKeyCount() > groupCapacity) {
          groupCapacity = Math.max(groups.getKeyCount(), 2 * groupCapacity);
          for (Accumulator accumulator : accumulators) {
            accumulator.growTo(groupCapacity);
          }
        }
        for (Accumulator accumulator : accumulators) {
          accumulator.addBatch(batch, groupIds);
        }
        if (isFull) {
          overflow.addRows(batch, row -> groupIds[row] == KeyTable.ABSENT);
        } else {
          long stateBytes =
              (long) groupCapacity * accumulators.size() * ACCUMULATOR_BYTES_PER_GROUP;
          isFull = !memory.tryGrowTo(groups.getHeapByteCount() + stateBytes);
        }
      }
      writeGroups(groups, accumulators);
    }
  }

  private void writeGroups(KeyTable groups, List<Accumulator> accumulators) {
    int keyColumnCount = aggregate.groupColumns().size();
    for (int group = 0; group < groups.getKeyCount(); group++) {
      groups.writeKey(group, output);
      for (int call = 0; call < accumulators.size(); call++) {
        accumulators.get(call).writeResult(group, output, keyColumnCount + call);
      }
      output.finishRow();
    }
  }

  private static Accumulator createAccumulator(Operation.AggregateCall call) {
    return switch (call.function()) {
      case COUNT_ROWS, COUNT -> new CountAccumulator(call);
      case SUM, MIN, MAX -> new NumericAccumulator(call);
    };
  }
}
