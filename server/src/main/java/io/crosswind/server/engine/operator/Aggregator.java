package io.crosswind.server.engine.operator;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.aggregate.Accumulator;
import io.crosswind.server.engine.aggregate.AggregateInput;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.runtime.PartitionedRows;
import io.crosswind.server.engine.runtime.StageContext;
import io.crosswind.server.engine.runtime.StatePool;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Groups rows in two phases. Each task first aggregates into a table of its own that fits the
 * caches, and partitions the rows of the groups that do not fit. Each partition then merges its
 * share of those tables and adds its rows.
 *
 * <p>Rows come in several <i>feeds</i>, each for some of the accumulators. The rows of a DISTINCT
 * aggregate are a feed of their own. The keys are the first columns of every feed.
 */
final class Aggregator implements AutoCloseable {
  private static final int MAX_LOCAL_GROUP_COUNT = 65_536;

  /** Smaller tables are merged by one task. */
  private static final long MIN_PARTITIONED_BYTE_COUNT = 1 << 20;

  private final StageContext context;
  private final List<KeyColumn> keys;
  private final List<Supplier<Accumulator>> factories;
  private final List<List<AggregateInput>> feeds;
  private final StatePool<GroupTable> localTables;
  private final Overflow overflow;

  /** A local table's groups, by partition. */
  private record PartitionedTable(GroupTable table, Batch keyValues, int[][] groupsByPartition) {}

  /** The rows that found no room in a table, by feed. The spools are created on first use. */
  private final class Overflow implements AutoCloseable {
    private final int depth;
    private final Map<Integer, PartitionedRows> rowsByFeed = new ConcurrentHashMap<>();

    Overflow(int depth) {
      this.depth = depth;
    }

    void addRows(int feed, Batch batch) {
      rowsByFeed
          .computeIfAbsent(feed, _ -> PartitionedRows.createForOperator(context, keys, depth))
          .addBatch(batch);
    }

    @Override
    public void close() {
      rowsByFeed.values().forEach(PartitionedRows::close);
    }
  }

  Aggregator(
      StageContext context,
      List<VectorType> keyTypes,
      List<Supplier<Accumulator>> factories,
      List<List<AggregateInput>> feeds) {
    this.context = context;
    keys = KeyColumn.listLeadingColumns(keyTypes);
    this.factories = factories;
    this.feeds = feeds;
    localTables =
        new StatePool<>(
            context,
            () ->
                new GroupTable(
                    context, keys, factories, (int) context.scaleThreshold(MAX_LOCAL_GROUP_COUNT)));
    overflow = new Overflow(0);
  }

  /** Thread-safe. */
  void addRows(int feed, Batch batch) {
    localTables.useState(table -> {
      if (table.isWorthSearching()) {
        table.addRows(batch, feeds.get(feed), rows -> overflow.addRows(feed, rows));
      } else {
        overflow.addRows(feed, batch);
      }
    });
  }

  /** Passes on each group's keys, followed by its results. */
  void emitGroups(Consumer<Batch> sink) {
    List<GroupTable> tables = localTables.listStates();
    if (tables.isEmpty()) {
      return;
    }
    long byteCount = tables.stream().mapToLong(GroupTable::getHeapByteCount).sum();
    if (overflow.rowsByFeed.isEmpty()
        && byteCount < context.scaleThreshold(MIN_PARTITIONED_BYTE_COUNT)) {
      context.runTask(
          tables.stream().mapToLong(GroupTable::getGroupCount).sum(),
          () -> {
            for (GroupTable table : tables.subList(1, tables.size())) {
              tables
                  .getFirst()
                  .mergeGroups(
                      table, table.concatenateKeys(), Vectors.listRows(0, table.getGroupCount()));
            }
            tables.getFirst().emitGroups(sink);
          });
      return;
    }
    PartitionedTable[] partitioned = new PartitionedTable[tables.size()];
    context.runTasks(
        tables.size() + 1,
        byteCount,
        index -> {
          if (index == tables.size()) {
            overflow.rowsByFeed.values().forEach(PartitionedRows::finish);
          } else {
            partitioned[index] = partitionTable(tables.get(index));
          }
        });
    context.runTasks(
        PartitionedRows.OPERATOR_PARTITION_COUNT,
        byteCount,
        partition -> aggregatePartition(List.of(partitioned), overflow, partition, sink));
  }

  @Override
  public void close() {
    localTables.listStates().forEach(GroupTable::close);
    overflow.close();
  }

  private static PartitionedTable partitionTable(GroupTable table) {
    int[] partitions = PartitionedRows.assignOperatorPartitions(table.copyHashes(), 0);
    return new PartitionedTable(
        table,
        table.concatenateKeys(),
        PartitionedRows.groupRows(partitions, PartitionedRows.OPERATOR_PARTITION_COUNT));
  }

  private void aggregatePartition(
      List<PartitionedTable> sources, Overflow rows, int partition, Consumer<Batch> sink) {
    try (var remainder = new Overflow(rows.depth + 1)) {
      try (var table = new GroupTable(context, keys, factories, Integer.MAX_VALUE)) {
        for (PartitionedTable source : sources) {
          int[] groups = source.groupsByPartition()[partition];
          if (groups.length > 0) {
            table.mergeGroups(source.table(), source.keyValues(), groups);
          }
        }
        rows.rowsByFeed.forEach((feed, feedRows) -> {
          try (Spool spool = feedRows.listSpools().get(partition)) {
            for (Spool.Morsel morsel : spool.readTail(0).morsels()) {
              context.checkProgress();
              table.addRows(
                  morsel.reader().get(), feeds.get(feed), batch -> remainder.addRows(feed, batch));
            }
          }
        });
        table.emitGroups(sink);
      }
      remainder.rowsByFeed.values().forEach(PartitionedRows::finish);
      for (int index = 0;
          index < PartitionedRows.OPERATOR_PARTITION_COUNT && !remainder.rowsByFeed.isEmpty();
          index++) {
        aggregatePartition(List.of(), remainder, index, sink);
      }
    }
  }
}
