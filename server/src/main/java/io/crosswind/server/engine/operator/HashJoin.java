package io.crosswind.server.engine.operator;

import com.google.common.collect.Sets;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.engine.operator.JoinDefinition.Output;
import io.crosswind.server.engine.runtime.BatchScan;
import io.crosswind.server.engine.runtime.ConcurrentPartitioner;
import io.crosswind.server.engine.runtime.EndOfDemand;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.PartitionedRows;
import io.crosswind.server.engine.runtime.RowCollector;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import io.crosswind.server.engine.runtime.TaskRunner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds a table of the right input, or of the left one if that is much smaller or arrives first,
 * and streams the other input through it. Inputs that do not fit are partitioned by hash, and a
 * partition that is one frequent key is joined block by block.
 */
public final class HashJoin implements RowSource {
  private static final int MAX_DEPTH = 3;

  /**
   * A complete left input becomes the table if it has at most this many times the right rows so
   * far.
   */
  private static final long MAX_EARLY_TABLE_RATIO = 3;

  /** Small partitions are joined by one task each; the others by all threads, one after another. */
  private static final long MAX_SMALL_PARTITION_ROW_COUNT = 1 << 18;

  /** The most probe rows of a small partition, as a multiple of the average. */
  private static final long MAX_SMALL_PARTITION_SKEW = 4;

  /** A smaller table fits the caches, so it is not worth replacing with the other input. */
  private static final long MIN_SWAPPED_ROW_COUNT = 65_536;

  private final StageContext context;
  private final JoinDefinition definition;
  private final Set<Output> outputs;
  private final RowSource left;
  private final RowSource right;
  private final int depth;
  private boolean hasStartedEarlyBuilds;

  private @Nullable EarlyBuild earlyBuild;

  /** {@code depth} is the number of times that the inputs have already been partitioned. */
  public HashJoin(
      StageContext context,
      JoinDefinition definition,
      Set<Output> outputs,
      RowSource left,
      RowSource right,
      int depth) {
    this.context = context;
    this.definition = definition;
    this.outputs = outputs;
    this.left = left;
    this.right = right;
    this.depth = depth;
    // The right input is read again if it turns out to be the larger one.
    left.setRetained(false);
    right.setRetained(true);
  }

  @Override
  public void startEarlyBuilds(Consumer<Runnable> releaseCollector) {
    hasStartedEarlyBuilds = true;
    if (right.isRescannable()) {
      var build = new EarlyBuild(context, definition, right);
      earlyBuild = build;
      releaseCollector.accept(build::close);
      right.onCompletion(build::handleCompletion);
    }
    left.startEarlyBuilds(releaseCollector);
  }

  @Override
  public void produceRows(Consumer<Batch> sink) {
    List<Runnable> releases = new ArrayList<>();
    try (EarlyBuild build = earlyBuild) {
      JoinTable table = build == null ? null : build.awaitTable();
      if (table == null) {
        if (!hasStartedEarlyBuilds
            && right.getMaxRowCount() > context.scaleThreshold(MIN_SWAPPED_ROW_COUNT)) {
          left.startEarlyBuilds(releases::add);
        }
        chooseTableAndJoin(sink);
      } else if (table.rows.rowCount() > 0 || returnsUnmatchedRows(true)) {
        probeTable(table, false, left, outputs, sink);
      }
    } finally {
      releases.forEach(Runnable::run);
    }
  }

  private void chooseTableAndJoin(Consumer<Batch> sink) {
    if (depth == MAX_DEPTH || (depth > 0 && definition.leftKeys().isEmpty())) {
      joinBlocks(sink);
      return;
    }
    long rightRowCount = right.getMaxRowCount();
    if (rightRowCount != Long.MAX_VALUE) {
      joinInputs(isLeftSmaller(rightRowCount), null, sink);
      return;
    }
    var swapSignal = new EndOfDemand();
    try {
      joinInputs(false, right.isRescannable() ? swapSignal : null, sink);
    } catch (EndOfDemand signal) {
      if (!signal.equals(swapSignal)) {
        throw signal;
      }
      joinInputs(true, null, sink);
    }
  }

  /** An input that is still arriving costs no time as the probe side, because it streams. */
  private boolean shouldStreamRight(RowCollector rightRows) {
    long rowCount = rightRows.getRowCount();
    return rowCount > context.scaleThreshold(MIN_SWAPPED_ROW_COUNT)
        && left.getMaxRowCount()
            < (rightRows.isPartitioned() ? rowCount / 2 : MAX_EARLY_TABLE_RATIO * rowCount)
        && right.getMaxRowCount() == Long.MAX_VALUE;
  }

  private boolean isLeftSmaller(long rightRowCount) {
    return (depth > 0 || rightRowCount > context.scaleThreshold(MIN_SWAPPED_ROW_COUNT))
        && left.getMaxRowCount() < rightRowCount / 2;
  }

  /**
   * Throws {@code swapSignal}, if there is one, before any output once the left input is the better
   * table.
   */
  private void joinInputs(
      boolean isTableLeft, @Nullable EndOfDemand swapSignal, Consumer<Batch> sink) {
    RowSource probeInput = isTableLeft ? right : left;
    right.setRetained(swapSignal != null);
    try (var collector =
            new RowCollector(
                context,
                definition.getKeys(isTableLeft),
                depth,
                Integer.MAX_VALUE,
                batch -> definition.estimateTableBytes(batch, isTableLeft));
        var probeRows =
            new ConcurrentPartitioner(
                context, probeInput, definition.getKeys(!isTableLeft), depth)) {
      (isTableLeft ? left : right)
          .produceRows(batch -> {
            collector.addBatch(batch);
            if (swapSignal != null && shouldStreamRight(collector) && probeRows.tryAbandon()) {
              throw swapSignal;
            }
            if (depth == 0 && collector.isPartitioned() && probeRows.tryStart()) {
              right.setRetained(false);
            }
          });

      List<Spool> partitions = collector.finishPartitions();
      if (partitions != null) {
        joinPartitions(partitions, isTableLeft, probeRows.finish(), sink);
      } else if (!isTableLeft && isLeftSmaller(collector.getRowCount())) {
        new HashJoin(
                context,
                definition,
                outputs,
                left,
                new BatchScan(context, collector.listBatches()),
                depth)
            .joinInputs(true, null, sink);
      } else if (collector.getRowCount() > 0 || returnsUnmatchedRows(!isTableLeft)) {
        joinInMemory(collector.listBatches(), isTableLeft, probeInput, outputs, sink);
      }
    }
  }

  private boolean returnsUnmatchedRows(boolean isLeft) {
    return outputs.contains(isLeft ? Output.UNMATCHED_LEFT : Output.UNMATCHED_RIGHT);
  }

  private void joinInMemory(
      List<Batch> tableRows,
      boolean isTableLeft,
      RowSource probeInput,
      Set<Output> selectedOutputs,
      Consumer<Batch> sink) {
    probeTable(
        new JoinTable(context, definition, isTableLeft, tableRows),
        isTableLeft,
        probeInput,
        selectedOutputs,
        sink);
  }

  private void probeTable(
      JoinTable table,
      boolean isTableLeft,
      RowSource probeInput,
      Set<Output> selectedOutputs,
      Consumer<Batch> sink) {
    Supplier<JoinProbe> factory =
        () -> new JoinProbe(context, definition, selectedOutputs, table, isTableLeft, sink);
    JoinProbe probe =
        definition.range() == null
            ? factory.get()
            : context.callTask(table.rows.rowCount(), factory);
    probeInput.produceRows(probe::probeBatch);
    probe.emitTableRows(context);
  }

  private void joinPartitions(
      List<Spool> tablePartitions,
      boolean isTableLeft,
      PartitionedRows probeRows,
      Consumer<Batch> sink) {
    long maxSmallProbeRowCount =
        MAX_SMALL_PARTITION_SKEW
            * PartitionWaves.countRows(probeRows.listSpools())
            / tablePartitions.size();
    Map<Spool, Spool> smallPartitions = new LinkedHashMap<>();
    for (int index = 0; index < tablePartitions.size(); index++) {
      Spool tableSpool = tablePartitions.get(index);
      Spool probeSpool = probeRows.listSpools().get(index);
      if (tableSpool.getRowCount() > 0
          && definition.alternatives().isEmpty()
          && tableSpool.getRowCount() <= MAX_SMALL_PARTITION_ROW_COUNT
          && probeSpool.getRowCount() <= maxSmallProbeRowCount) {
        smallPartitions.put(tableSpool, probeSpool);
      } else {
        joinLargePartition(tableSpool, isTableLeft, probeSpool, sink);
      }
    }
    Function<Spool, Spool> probeOf =
        tableSpool -> Objects.requireNonNull(smallPartitions.get(tableSpool));
    PartitionWaves.processPartitions(
        context,
        List.copyOf(smallPartitions.keySet()),
        wave ->
            context.runTasks(
                wave.size(),
                Integer.MAX_VALUE,
                index ->
                    joinSmallPartition(
                        wave.get(index), isTableLeft, probeOf.apply(wave.get(index)), sink)),
        tableSpool -> joinLargePartition(tableSpool, isTableLeft, probeOf.apply(tableSpool), sink));
  }

  /** Runs within one task. */
  private void joinSmallPartition(
      Spool tableSpool, boolean isTableLeft, Spool probeSpool, Consumer<Batch> sink) {
    try (probeSpool) {
      var table =
          new JoinTable(
              TaskRunner.SERIAL,
              definition,
              isTableLeft,
              List.of(PartitionWaves.readPartition(tableSpool)));
      var probe = new JoinProbe(context, definition, outputs, table, isTableLeft, sink);
      for (Spool.Morsel morsel : probeSpool.readTail(0).morsels()) {
        context.checkProgress();
        probe.probeBatch(morsel.reader().get());
      }
      probe.emitTableRows(TaskRunner.SERIAL);
    }
  }

  private void joinLargePartition(
      Spool tableSpool, boolean isTableLeft, Spool probeSpool, Consumer<Batch> sink) {
    try (tableSpool;
        probeSpool) {
      var tableScan = new SpoolScan(context, tableSpool);
      var probeScan = new SpoolScan(context, probeSpool);
      new HashJoin(
              context,
              definition,
              outputs,
              isTableLeft ? tableScan : probeScan,
              isTableLeft ? probeScan : tableScan,
              depth + 1)
          .produceRows(sink);
    }
  }

  /** Only a row in the table learns whether it has a match, so each input may need a pass. */
  private void joinBlocks(Consumer<Batch> sink) {
    Set<Output> rightOutputs = Sets.intersection(outputs, Set.of(Output.UNMATCHED_RIGHT));
    if (!rightOutputs.isEmpty()) {
      joinBlocksOfInput(false, rightOutputs, sink);
    }
    joinBlocksOfInput(true, Sets.difference(outputs, rightOutputs), sink);
  }

  private void joinBlocksOfInput(
      boolean isTableLeft, Set<Output> selectedOutputs, Consumer<Batch> sink) {
    Spool spool = ((SpoolScan) (isTableLeft ? left : right)).listSpools().getFirst();
    Deque<Spool.Morsel> morsels = new ArrayDeque<>(spool.readTail(0).morsels());
    while (!morsels.isEmpty()) {
      try (MemoryReservation memory = context.createReservation()) {
        List<Batch> block = new ArrayList<>();
        context.runTask(
            spool.getRowCount(),
            () -> {
              do {
                block.add(morsels.remove().reader().get());
              } while (!morsels.isEmpty()
                  && memory.tryGrow(definition.estimateTableBytes(block.getLast(), isTableLeft)));
            });
        joinInMemory(
            block, isTableLeft, isTableLeft ? right : left, Set.copyOf(selectedOutputs), sink);
      }
    }
  }
}
