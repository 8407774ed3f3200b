package io.crosswind.server.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.Spool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Spilled rows, split by the hash of their key so that each part can be processed alone. */
final class HashPartitions implements AutoCloseable {
  static final int PARTITION_COUNT = 16;

  private final int seed;
  private final RowKey key;
  private final List<Spool> spools = new ArrayList<>();
  private final List<BatchBuilder> builders = new ArrayList<>();

  /** {@code depth} is the number of times that the rows have already been partitioned. */
  HashPartitions(OperatorContext context, List<Integer> keyColumns, int columnCount, int depth) {
    seed = depth + 1;
    key = new RowKey(keyColumns);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      Spool spool = context.spoolFactory().createSpool();
      spools.add(spool);
      builders.add(new BatchBuilder(columnCount, spool::append));
    }
  }

  void addBatch(Batch batch) {
    addRows(batch, _ -> true);
  }

  void addRows(Batch batch, IntPredicate isSelected) {
    key.setBatch(batch);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (isSelected.test(row)) {
        key.loadRow(row);
        builders.get(key.computeHash(seed) & (PARTITION_COUNT - 1)).copyRow(batch, row);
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

  Spool getSpool(int partition) {
    return spools.get(partition);
  }

  @Override
  public void close() {
    spools.forEach(Spool::close);
  }
}
