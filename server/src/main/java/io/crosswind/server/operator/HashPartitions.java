package io.crosswind.server.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.Spool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Spilled rows, split by the hash of their key so that each part can be processed alone. */
final class HashPartitions implements AutoCloseable {
  private static final int MIN_PARTITION_COUNT = 16;
  private static final int MAX_PARTITION_COUNT = 64;

  /** Each partition buffers up to 256 KiB outside the budget, which is 3% of this. */
  private static final long BUDGET_BYTES_PER_PARTITION = 8 << 20;

  private final OperatorContext context;
  private final int columnCount;
  private final int seed;
  private final RowKey key;
  private final List<Spool> spools = new ArrayList<>();
  private final List<BatchBuilder> builders = new ArrayList<>();

  /** {@code depth} is the number of times that the rows have already been partitioned. */
  HashPartitions(OperatorContext context, List<Integer> keyColumns, int columnCount, int depth) {
    this.context = context;
    this.columnCount = columnCount;
    seed = depth + 1;
    key = new RowKey(keyColumns);
  }

  void addBatch(Batch batch) {
    addRows(batch, _ -> true);
  }

  void addRows(Batch batch, IntPredicate isSelected) {
    if (spools.isEmpty()) {
      createPartitions();
    }
    int mask = spools.size() - 1;
    key.setBatch(batch);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (isSelected.test(row)) {
        key.loadRow(row);
        builders.get(key.computeHash(seed) & mask).copyRow(batch, row);
      }
    }
  }

  void finish() {
    builders.forEach(BatchBuilder::flush);
    builders.clear();
    spools.forEach(Spool::finish);
  }

  long countRows() {
    return spools.stream().mapToLong(Spool::getRowCount).sum();
  }

  /** Returns none if no batch was added. Otherwise the count depends only on the context. */
  List<Spool> listSpools() {
    return spools;
  }

  private void createPartitions() {
    int partitionCount =
        Integer.highestOneBit(
            Math.clamp(
                context.memoryBudget().getMaxByteCount() / BUDGET_BYTES_PER_PARTITION,
                MIN_PARTITION_COUNT,
                MAX_PARTITION_COUNT));
    for (int partition = 0; partition < partitionCount; partition++) {
      Spool spool = context.spoolFactory().createSpool();
      spools.add(spool);
      builders.add(new BatchBuilder(columnCount, spool::append));
    }
  }

  @Override
  public void close() {
    spools.forEach(Spool::close);
  }
}
