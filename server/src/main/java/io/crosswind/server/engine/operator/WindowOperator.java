package io.crosswind.server.engine.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.runtime.BatchSizes;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.OutputGate;
import io.crosswind.server.engine.runtime.RowCollector;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import io.crosswind.server.engine.window.SortedWindow;
import io.crosswind.server.engine.window.WindowFunction;
import io.crosswind.server.engine.window.WindowMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Appends the results of window functions. The input is partitioned by hash, and each part is
 * sorted and evaluated by one task.
 *
 * @param hold released after the last partition, because any call's results can exceed the memory
 */
public record WindowOperator(
    StageContext context,
    RowSource input,
    List<KeyColumn> partitionKeys,
    List<KeyColumn> orderKeys,
    List<WindowFunction> functions,
    OutputGate.Hold hold)
    implements RowSource {
  private static final int MAX_UNPARTITIONED_ROW_COUNT = 32_768;
  private static final int MAX_DEPTH = 4;

  @Override
  public void produceRows(Consumer<Batch> sink) {
    evaluateInput(input, 0, sink);
    hold.release();
  }

  @Override
  public long getMaxRowCount() {
    return input.getMaxRowCount();
  }

  /** {@code depth} is the number of times that {@code rows} have already been partitioned. */
  private void evaluateInput(RowSource rows, int depth, Consumer<Batch> sink) {
    if (partitionKeys.isEmpty() || depth == MAX_DEPTH) {
      evaluateUnpartitioned(rows, sink);
      return;
    }
    try (var collector =
        new RowCollector(
            context, partitionKeys, depth, context.scaleThreshold(MAX_UNPARTITIONED_ROW_COUNT))) {
      rows.produceRows(collector::addBatch);
      List<Spool> partitions = collector.finishPartitions();
      if (partitions == null) {
        evaluateBatches(collector.listBatches(), sink);
      } else {
        evaluatePartitions(partitions, depth, sink);
      }
    }
  }

  /** Memory for the largest partition guarantees progress, whatever other stages take later. */
  private void evaluatePartitions(List<Spool> partitions, int depth, Consumer<Batch> sink) {
    List<Spool> largestFirst =
        partitions.stream()
            .sorted(Comparator.comparingLong(PartitionWaves::estimateWorkingSet).reversed())
            .toList();
    Consumer<List<Spool>> waveAction =
        wave ->
            context.runTasks(
                wave.size(),
                PartitionWaves.countRows(wave),
                index -> evaluateRows(PartitionWaves.readPartition(wave.get(index)), sink));
    try (MemoryReservation memory = context.createReservation()) {
      boolean fits = memory.tryGrow(PartitionWaves.estimateWorkingSet(largestFirst.getFirst()));

      PartitionWaves.processPartitions(
          context,
          largestFirst,
          waveAction,
          spool -> {
            if (fits) {
              waveAction.accept(List.of(spool));
            } else {
              evaluateInput(new SpoolScan(context, spool), depth + 1, sink);
            }
          });
    }
  }

  private void evaluateUnpartitioned(RowSource rows, Consumer<Batch> sink) {
    try (MemoryReservation memory = context.createReservation()) {
      Queue<Batch> batches = new ConcurrentLinkedQueue<>();
      rows.produceRows(batch -> {
        memory.grow(RowCollector.estimateWorkingSet(batch), "a window partition");
        batches.add(batch);
      });
      evaluateBatches(List.copyOf(batches), sink);
    }
  }

  private void evaluateBatches(List<Batch> batches, Consumer<Batch> sink) {
    if (!batches.isEmpty()) {
      context.runTask(
          batches.stream().mapToLong(Batch::rowCount).sum(),
          () -> evaluateRows(Batch.concatenate(batches), sink));
    }
  }

  private void evaluateRows(Batch rows, Consumer<Batch> sink) {
    SortedWindow window = SortedWindow.sortRows(rows, partitionKeys, orderKeys);
    try (MemoryReservation resultMemory = context.createReservation()) {
      List<ColumnVector> results = new ArrayList<>();
      for (WindowFunction function : functions) {
        context.checkProgress();
        try (var memory = new WindowMemory(context)) {
          results.add(function.evaluate(window, memory));
        }
        resultMemory.grow(results.getLast().getHeapByteCount(), "a window function's result");
      }
      BatchSizes.emitRows(
          context,
          window.rows().appendColumns(results),
          Vectors.listRows(0, rows.rowCount()),
          sink);
    }
  }
}
