package io.crosswind.server.operator;

import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Operation.JoinType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.Spool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * A hash join that partitions both inputs if the build side exceeds the memory budget. A partition
 * that frequent keys keep too large is joined in blocks.
 */
final class HashJoinOperator {
  /** At least 16^4 partitions. */
  private static final int MAX_DEPTH = 4;

  /** A partition with a larger share of the build rows would not be split by another hash. */
  private static final double MAX_PARTITION_SHARE = 0.75;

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
      var table = new JoinTable(join);
      if (!fillTable(table, build, memory)) {
        table.getBatches().forEach(overflow::addBatch);
        return false;
      }
      probeTable(probe, table, join.type());
      return true;
    }
  }

  /** Adds build rows until memory is full, and returns whether all of them fit. */
  private static boolean fillTable(JoinTable table, BatchSource build, MemoryReservation memory) {
    for (Batch batch = build.readBatch(); batch != null; batch = build.readBatch()) {
      table.addBatch(batch);
      if (!memory.tryGrowTo(table.getHeapByteCount())) {
        return false;
      }
    }
    return true;
  }

  private void joinPartitions(BatchSource probe, HashPartitions buildPartitions, int depth) {
    try (var probePartitions =
        new HashPartitions(context, join.probeKeys(), probeColumnCount, depth)) {
      probe.forEachBatch(probePartitions::addBatch);
      probePartitions.finish();
      for (int partition = 0; partition < probePartitions.listSpools().size(); partition++) {
        Spool probeRows = probePartitions.listSpools().get(partition);
        Spool buildRows = buildPartitions.listSpools().get(partition);
        if (probeRows.getRowCount() == 0) {
          continue;
        }
        if (depth + 1 == MAX_DEPTH
            || buildRows.getRowCount()
                > MAX_PARTITION_SHARE * (double) buildPartitions.countRows()) {
          joinBlocks(probeRows, openReader(buildRows));
        } else {
          joinRows(openReader(probeRows), openReader(buildRows), depth + 1);
        }
      }
    }
  }

  /**
   * Joins {@code probe} with one block of build rows at a time. The probe rows that no block has
   * matched yet are carried from block to block in a spool.
   */
  private void joinBlocks(Spool probe, BatchSource build) {
    JoinType type = join.type();
    Spool unmatched = probe;
    Queue<Spool> unmatchedSpools = new ArrayDeque<>();
    try {
      boolean isLastBlock = false;
      while (!isLastBlock) {
        try (var memory = new MemoryReservation(context.memoryBudget())) {
          var table = new JoinTable(join);
          isLastBlock = fillTable(table, build, memory);
          if (type == JoinType.INNER || type == JoinType.LEFT) {
            probeTable(openReader(probe), table, JoinType.INNER);
          } else if (type == JoinType.SEMI) {
            probeTable(openReader(unmatched), table, JoinType.SEMI);
          }
          if (type != JoinType.INNER) {
            BatchSource candidates = openReader(unmatched);
            unmatched = context.spoolFactory().createSpool();
            unmatchedSpools.add(unmatched);
            copyUnmatchedRows(candidates, table, unmatched);
            if (unmatchedSpools.size() > 1) {
              unmatchedSpools.remove().close();
            }
          }
        }
      }
      if (type == JoinType.LEFT || type == JoinType.ANTI) {
        probeTable(openReader(unmatched), new JoinTable(join), type);
      }
    } finally {
      unmatchedSpools.forEach(Spool::close);
    }
  }

  private void copyUnmatchedRows(BatchSource probe, JoinTable table, Spool target) {
    var key = new RowKey(join.probeKeys());
    var builder = new BatchBuilder(probeColumnCount, target::append);
    probe.forEachBatch(batch -> {
      int[] firstEntries = table.findFirstEntries(batch, key);
      for (int row = 0; row < firstEntries.length; row++) {
        if (firstEntries[row] == KeyTable.ABSENT) {
          builder.copyRow(batch, row);
        }
      }
    });
    builder.flush();
    target.finish();
  }

  private BatchSource openReader(Spool spool) {
    return spool.openReader(context.cancellation());
  }

  private void probeTable(BatchSource probe, JoinTable table, JoinType type) {
    var key = new RowKey(join.probeKeys());
    probe.forEachBatch(batch -> probeBatch(batch, key, table, type));
  }

  private void probeBatch(Batch batch, RowKey key, JoinTable table, JoinType type) {
    int[] firstEntries = table.findFirstEntries(batch, key);
    for (int column : outputColumns) {
      if (column >= probeColumnCount) {
        table.prefetchValues(firstEntries, column - probeColumnCount);
      }
    }
    boolean keepsUnmatched = type == JoinType.LEFT || type == JoinType.ANTI;
    for (int row = 0; row < firstEntries.length; row++) {
      int entry = firstEntries[row];
      if (entry == KeyTable.ABSENT ? keepsUnmatched : type == JoinType.SEMI) {
        writeRow(batch, row, table, entry);
      } else if (type != JoinType.ANTI) {
        for (; entry != KeyTable.ABSENT; entry = table.findNextEntry(entry, batch, row)) {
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
