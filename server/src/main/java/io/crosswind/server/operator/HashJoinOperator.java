package io.crosswind.server.operator;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchSource;
import java.util.List;

/** A hash join that partitions both inputs if the build side exceeds the memory budget. */
final class HashJoinOperator {
  /** 16^4 partitions. A partition that is still too large consists of one frequent key. */
  private static final int MAX_DEPTH = 4;

  private final OperatorContext context;
  private final Operation.HashJoin join;
  private final int probeColumnCount;
  private final int buildColumnCount;
  private final int[] outputColumns;
  private final BatchBuilder output;

  HashJoinOperator(
      OperatorContext context,
      Operation.HashJoin join,
      List<Input> definitions,
      BatchBuilder output) {
    this.context = context;
    this.join = join;
    this.output = output;
    probeColumnCount = definitions.get(0).types().size();
    buildColumnCount = definitions.get(1).types().size();
    outputColumns = join.outputColumns().stream().mapToInt(Integer::intValue).toArray();
  }

  void joinRows(BatchSource probe, BatchSource build, int depth) {
    try (var buildPartitions =
        new HashPartitions(context, join.buildKeys(), buildColumnCount, depth)) {
      if (!tryJoinInMemory(probe, build, buildPartitions)) {
        if (depth == MAX_DEPTH) {
          throw new QueryException(
              SqlState.OUT_OF_MEMORY, "the rows of one join key exceed the node's memory budget");
        }
        build.forEachBatch(buildPartitions::addBatch);
        buildPartitions.finish();
        joinPartitions(probe, buildPartitions, depth);
      }
    }
  }

  /**
   * On failure, the build rows that were read are in {@code overflow}, and no probe row is read.
   */
  private boolean tryJoinInMemory(BatchSource probe, BatchSource build, HashPartitions overflow) {
    try (var memory = new MemoryReservation(context.memoryBudget())) {
      var table = new JoinTable(join.buildKeys());
      for (Batch batch = build.readBatch(); batch != null; batch = build.readBatch()) {
        table.addBatch(batch);
        if (!memory.tryGrowTo(table.getHeapByteCount())) {
          table.getBatches().forEach(overflow::addBatch);
          return false;
        }
      }
      var key = new RowKey(join.probeKeys());
      probe.forEachBatch(batch -> probeBatch(batch, key, table));
      return true;
    }
  }

  private void joinPartitions(BatchSource probe, HashPartitions buildPartitions, int depth) {
    try (var probePartitions =
        new HashPartitions(context, join.probeKeys(), probeColumnCount, depth)) {
      probe.forEachBatch(probePartitions::addBatch);
      probePartitions.finish();
      for (int partition = 0; partition < HashPartitions.PARTITION_COUNT; partition++) {
        if (probePartitions.getRowCount(partition) > 0) {
          joinRows(
              probePartitions.openReader(partition),
              buildPartitions.openReader(partition),
              depth + 1);
        }
      }
    }
  }

  private void probeBatch(Batch batch, RowKey key, JoinTable table) {
    int[] firstEntries = table.findFirstEntries(batch, key);
    for (int column : outputColumns) {
      if (column >= probeColumnCount) {
        table.prefetchValues(firstEntries, column - probeColumnCount);
      }
    }
    Operation.JoinType type = join.type();
    boolean keepsUnmatched = type == Operation.JoinType.LEFT || type == Operation.JoinType.ANTI;
    for (int row = 0; row < firstEntries.length; row++) {
      int entry = firstEntries[row];
      if (entry == KeyTable.ABSENT ? keepsUnmatched : type == Operation.JoinType.SEMI) {
        writeRow(batch, row, table, entry);
      } else if (type != Operation.JoinType.ANTI) {
        for (; entry != KeyTable.ABSENT; entry = table.getNextEntry(entry)) {
          writeRow(batch, row, table, entry);
        }
      }
    }
  }

  private void writeRow(Batch batch, int row, JoinTable table, int entry) {
    for (int index = 0; index < outputColumns.length; index++) {
      int column = outputColumns[index];
      if (column < probeColumnCount) {
        output.copyValue(index, batch.columns().get(column), row);
      } else if (entry == KeyTable.ABSENT) {
        output.setNull(index);
      } else {
        table.copyValue(entry, column - probeColumnCount, output, index);
      }
    }
    output.finishRow();
  }
}
