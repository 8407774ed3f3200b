package io.crosswind.server.engine.operator;

import com.google.common.collect.Iterables;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.engine.expression.RowFilter;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.KeySorter;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.BatchSizes;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.PartitionedRows;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * ORDER BY. It splits the rows into ranges by a sample of their keys, and sorts the ranges in
 * parallel. The rows that equal a boundary form a range of their own, which needs no sorting, so a
 * frequent key never has to fit into memory.
 */
public record SampleSort(StageContext context, RowSource input, List<KeyColumn> keys)
    implements RowSource {
  /** Ranges of this size sort within a core's cache. */
  private static final int RANGE_ROW_COUNT = 65_536;

  private static final long RANGE_BYTE_COUNT = 4 << 20;
  private static final int MAX_BOUNDARY_COUNT = 63;
  private static final int SAMPLED_BATCH_COUNT = 256;
  private static final int SAMPLES_PER_BATCH = 16;
  private static final long UNRESERVED_SAMPLE_BYTE_COUNT = 256 << 10;
  private static final long MAX_SAMPLE_BYTE_COUNT = 16 << 20;

  /** The sampled keys, their concatenation, and the boundaries. */
  private static final int SAMPLE_WORKING_SET_FACTOR = 3;

  @Override
  public void produceRows(Consumer<Batch> sink) {
    try (Spool rows = context.createSpool()) {
      input.produceRows(rows::append);
      rows.finish();
      if (countRanges(rows) > 1) {
        sortByRanges(rows, sink);
      } else {
        sortPartitions(List.of(rows), Set.of(), sink);
      }
    }
  }

  @Override
  public long getMaxRowCount() {
    return input.getMaxRowCount();
  }

  private long countRanges(Spool rows) {
    return Math.max(
        rows.getRowCount() / context.scaleThreshold(RANGE_ROW_COUNT),
        rows.getByteCount() / RANGE_BYTE_COUNT);
  }

  private void sortByRanges(Spool rows, Consumer<Batch> sink) {
    try (MemoryReservation memory = context.createReservation()) {
      sortByBoundaries(
          rows, context.callTask(rows.getRowCount(), () -> chooseBoundaries(rows, memory)), sink);
    }
  }

  private void sortByBoundaries(Spool rows, Keys bounds, Consumer<Batch> sink) {
    try (var ranges =
        new PartitionedRows(
            context,
            2 * bounds.getRowCount() + 1,
            batch -> bounds.findPositions(Keys.encodeRows(batch, keys)),
            UnaryOperator.identity())) {
      SpoolScan.createLastScan(context, rows, false).produceRows(ranges::addBatch);
      context.runTask(rows.getRowCount(), ranges::finish);
      rows.close();
      List<Spool> spools = ranges.listSpools();
      sortPartitions(
          spools,
          IntStream.range(0, bounds.getRowCount())
              .mapToObj(index -> spools.get(2 * index + 1))
              .collect(Collectors.toSet()),
          sink);
    }
  }

  /** All keys in each of {@code tiedRanges} are equal. */
  private void sortPartitions(List<Spool> ranges, Set<Spool> tiedRanges, Consumer<Batch> sink) {
    PartitionWaves.processPartitions(
        context,
        ranges,
        wave -> sortWave(wave, sink),
        range -> {
          if (tiedRanges.contains(range)) {
            new SpoolScan(context, List.of(range), true).produceRows(sink);
          } else {
            sortByRanges(range, sink);
          }
        });
  }

  private void sortWave(List<Spool> ranges, Consumer<Batch> sink) {
    List<List<Batch>> sortedRanges =
        Stream.<List<Batch>>generate(ArrayList::new).limit(ranges.size()).toList();
    context.runTasks(
        ranges.size(),
        PartitionWaves.countRows(ranges),
        index -> {
          Batch rows = PartitionWaves.readPartition(ranges.get(index));
          BatchSizes.emitRows(
              context,
              rows,
              KeySorter.sortRows(Keys.encodeRows(rows, keys)),
              sortedRanges.get(index)::add);
        });
    context.runTask(
        PartitionWaves.countRows(ranges),
        () -> {
          for (Batch batch : Iterables.concat(sortedRanges)) {
            context.checkProgress();
            sink.accept(batch);
          }
        });
  }

  /** Returns ascending distinct keys of some rows, and leaves them reserved in {@code memory}. */
  private Keys chooseBoundaries(Spool rows, MemoryReservation memory) {
    int boundaryCount = Math.clamp(countRanges(rows) - 1, 1, MAX_BOUNDARY_COUNT);
    Keys sample = sampleKeys(rows, Math.min(SAMPLED_BATCH_COUNT, 8 * boundaryCount), memory);
    int[] order = KeySorter.sortRows(sample);
    List<Keys> boundaries = new ArrayList<>();
    for (int index = 1; index <= boundaryCount; index++) {
      int row = order[index * order.length / (boundaryCount + 1)];
      if (boundaries.isEmpty() || sample.compareRows(row, boundaries.getLast(), 0) != 0) {
        boundaries.add(sample.copyRow(row));
      }
    }
    return Keys.concatenate(boundaries);
  }

  /** Reads batches in random order, so that a sample that {@code memory} cuts short is unbiased. */
  private Keys sampleKeys(Spool rows, int maxBatchCount, MemoryReservation memory) {
    List<Spool.Morsel> morsels = rows.readTail(0).morsels();
    int batchCount = Math.min(morsels.size(), maxBatchCount);
    List<Spool.Morsel> sampledMorsels = new ArrayList<>();
    for (long index = 0; index < batchCount; index++) {
      sampledMorsels.add(morsels.get((int) (index * morsels.size() / batchCount)));
    }
    Collections.shuffle(sampledMorsels, new Random(rows.getRowCount()));
    List<Keys> parts = new ArrayList<>();
    long byteCount = 0;
    for (Spool.Morsel morsel : sampledMorsels) {
      Batch batch = morsel.reader().get();
      int sampleCount = Math.min(SAMPLES_PER_BATCH, batch.rowCount());
      int[] sampleRows =
          IntStream.range(0, sampleCount)
              .map(sample -> (2 * sample + 1) * batch.rowCount() / (2 * sampleCount))
              .toArray();
      Keys part = Keys.encodeRows(RowFilter.viewRows(batch, sampleRows, sampleCount), keys);
      parts.add(part);
      byteCount += part.getHeapByteCount();
      if (byteCount > MAX_SAMPLE_BYTE_COUNT
          || (byteCount > UNRESERVED_SAMPLE_BYTE_COUNT
              && !memory.tryGrow(SAMPLE_WORKING_SET_FACTOR * part.getHeapByteCount()))) {
        break;
      }
    }
    return Keys.concatenate(parts);
  }
}
