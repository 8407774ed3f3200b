package io.crosswind.server.engine.partition;

import io.crosswind.planner.plan.Partitioning;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.PartitionedRows;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;

/** Applies a {@link Partitioning}. Thread-safe. */
public final class TransferPartitioner {
  /** No partitioning between nodes or within an operator has this seed. */
  private static final int PASS_SEED = -1;

  private final Partitioning partitioning;
  private final List<Integer> columns;
  private final List<KeyColumn> keys;

  /** Sorted. Another key with one of these hashes is hot too, in both inputs of its join. */
  private final long[] hotHashes;

  public TransferPartitioner(Projection projection) {
    partitioning = Objects.requireNonNull(projection.partitioning());
    columns = projection.columns();
    keys = KeyColumn.listColumns(partitioning.keyColumns(), partitioning.keyTypes());
    List<String> hotKeys = partitioning.hotKeys();
    VectorType type = keys.getFirst().type();
    hotHashes =
        Keys.encodeValues(Vectors.createFromText(type, hotKeys.size(), hotKeys::get), type)
            .computeHashes();
    Arrays.sort(hotHashes);
  }

  /** Returns spools for the batches that {@link #labelRows} returns. */
  public PartitionedRows createPartitions(StageContext context) {
    return new PartitionedRows(
        context,
        partitioning.partitionCount(),
        batch ->
            LongStream.of(Words.readWords(batch.vectors().getLast(), VectorType.INTEGER))
                .mapToInt(index -> (int) index)
                .toArray(),
        batch -> new Batch(batch.rowCount(), batch.vectors().subList(0, columns.size())));
  }

  /**
   * Passes on the projected rows of one of the producer's batches, each followed by its partition's
   * index.
   */
  public void labelRows(Batch batch, Consumer<Batch> sink) {
    int passCount = partitioning.passCount();
    if (passCount == 1) {
      labelPassRows(batch, sink);
      return;
    }
    int[] passes =
        PartitionedRows.assignPartitions(
            Keys.encodeRows(batch, keys).computeHashes(), PASS_SEED, passCount);
    int[] rows = PartitionedRows.groupRows(passes, passCount)[partitioning.passIndex()];
    if (rows.length > 0) {
      labelPassRows(batch.filterRows(rows, rows.length), sink);
    }
  }

  private void labelPassRows(Batch batch, Consumer<Batch> sink) {

    Batch projected = batch.selectColumns(columns);
    if (partitioning.method() == Partitioning.Method.INDEX) {
      sink.accept(projected.appendColumns(List.of(batch.vectors().get(keys.getFirst().index()))));
      return;
    }
    int count = partitioning.partitionCount();
    long[] hashes = Keys.encodeRows(batch, keys).computeHashes();
    int[] partitions = PartitionedRows.assignPartitions(hashes, 0, count);
    int[] hotRows = listHotRows(batch, hashes);
    if (partitioning.method() == Partitioning.Method.SPREAD_HOT_KEYS) {
      for (int index = 0; index < hotRows.length; index++) {
        partitions[hotRows[index]] = (partitions[hotRows[index]] + index) % count;
      }
    } else if (hotRows.length > 0) {
      Batch copies = projected.filterRows(hotRows, hotRows.length);
      for (int offset = 1; offset < count; offset++) {
        int shift = offset;
        sink.accept(appendIndexes(copies, index -> (partitions[hotRows[index]] + shift) % count));
      }
    }
    sink.accept(appendIndexes(projected, row -> partitions[row]));
  }

  private int[] listHotRows(Batch batch, long[] hashes) {
    BitSet hotRows =
        partitioning.method() == Partitioning.Method.SPREAD_HOT_KEYS
            ? Keys.findNullRows(batch, keys)
            : new BitSet();
    for (int row = 0; row < hashes.length && hotHashes.length > 0; row++) {
      if (Arrays.binarySearch(hotHashes, hashes[row]) >= 0) {
        hotRows.set(row);
      }
    }
    return hotRows.stream().toArray();
  }

  private static Batch appendIndexes(Batch rows, IntToLongFunction partitionOfRow) {
    return rows.appendColumns(
        List.of(
            Words.createWords(VectorType.INTEGER, rows.rowCount(), new BitSet(), partitionOfRow)));
  }
}
