package io.crosswind.server.engine.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.RowCollector;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** Processes whole partitions in memory, as many at once as the memory budget allows. */
final class PartitionWaves {
  /** Leaves most of a large budget to other stages, unless one partition needs more. */
  private static final long MAX_WAVE_BYTE_COUNT = 512 << 20;

  private PartitionWaves() {}

  /**
   * Passes consecutive runs of {@code partitions} that fit into memory together to {@code
   * waveAction}, and each one that does not fit alone to {@code oversizedAction}. Closes them.
   */
  static void processPartitions(
      StageContext context,
      List<Spool> partitions,
      Consumer<List<Spool>> waveAction,
      Consumer<Spool> oversizedAction) {
    Deque<Spool> remaining =
        new ArrayDeque<>(partitions.stream().filter(spool -> spool.getRowCount() > 0).toList());
    while (!remaining.isEmpty()) {
      List<Spool> wave = new ArrayList<>();
      try (MemoryReservation memory = context.createReservation()) {
        for (long byteCount = 0; !remaining.isEmpty() && byteCount < MAX_WAVE_BYTE_COUNT; ) {
          Spool next = remaining.element();
          long workingSet = estimateWorkingSet(next);
          if (!memory.tryGrow(workingSet)) {
            break;
          }
          byteCount += workingSet;
          wave.add(remaining.remove());
        }
        if (wave.isEmpty()) {
          wave.add(remaining.remove());
          oversizedAction.accept(wave.getFirst());
        } else {
          waveAction.accept(wave);
        }
      }
      wave.forEach(Spool::close);
    }
  }

  /** Returns the rows of a finished spool that has some. */
  static Batch readPartition(Spool partition) {
    return Batch.concatenate(
        partition.readTail(0).morsels().stream().map(morsel -> morsel.reader().get()).toList());
  }

  static long countRows(List<Spool> partitions) {
    return partitions.stream().mapToLong(Spool::getRowCount).sum();
  }

  static long estimateWorkingSet(Spool partition) {
    return RowCollector.estimateWorkingSet(
        partition.getRowCount(), partition.getExpandedByteCount());
  }
}
