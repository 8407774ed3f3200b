package io.crosswind.server.engine.operator;

import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.engine.key.KeyTable;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.Collations;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.RowCollector;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Numbers the distinct values of a text column in the order of its collation, so that Java can sort
 * by integers. PostgreSQL compares each distinct value, instead of each row.
 */
public final class TextRanks implements AutoCloseable {
  private static final String PURPOSE = "ordering text by its collation";

  private final StageContext context;
  private final Collations collations;
  private final ValueType type;
  private final Aggregator distinctValues;
  private final MemoryReservation memory;
  private final KeyTable ids = new KeyTable();
  private ColumnVector values = Vectors.createNulls(VectorType.TEXT, 0);
  private int[] idsByRank = new int[0];
  private long[] ranksById = new long[0];

  public TextRanks(StageContext context, Collations collations, ValueType type) {
    this.context = context;
    this.collations = collations;
    this.type = type;
    distinctValues =
        new Aggregator(context, List.of(VectorType.of(type)), List.of(), List.of(List.of()));
    memory = context.createReservation();
  }

  /** Thread-safe. */
  void addValues(ColumnVector vector) {
    distinctValues.addRows(0, new Batch(vector.getRowCount(), List.of(vector)));
  }

  /** The driver calls this after the last {@link #addValues}. */
  void rankValues() {
    Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    distinctValues.emitGroups(batch -> {
      memory.grow(RowCollector.estimateWorkingSet(batch), PURPOSE);
      batches.add(batch);
    });
    distinctValues.close();
    if (batches.isEmpty()) {
      return;
    }
    try (Spool rows = context.createSpool()) {
      context.runTask(
          batches.stream().mapToLong(Batch::rowCount).sum(),
          () -> numberValues(List.copyOf(batches), rows));
      idsByRank = new int[values.getRowCount()];
      ranksById = new long[idsByRank.length];
      if (idsByRank.length > 1) {
        var nextRank = new AtomicInteger();
        collations.sortValues(
            rows,
            type,
            batch -> {
              for (long id : Words.readWords(batch.vectors().getFirst(), VectorType.INTEGER)) {
                ranksById[(int) id] = nextRank.get();
                idsByRank[nextRank.getAndIncrement()] = (int) id;
              }
            });
      }
    }
  }

  /** Returns the rank of each value, all of which have been added, and NULL for NULL. */
  ColumnVector findRanks(ColumnVector vector) {
    int[] valueIds = ids.findIds(Keys.encodeValues(vector, VectorType.of(type)), false);
    return Words.createWords(
        VectorType.INTEGER, valueIds.length, vector.getNulls(), row -> ranksById[valueIds[row]]);
  }

  /** The inverse of {@link #findRanks}. */
  public ColumnVector findValues(ColumnVector ranks) {
    long[] words = Words.readWords(ranks, VectorType.INTEGER);
    int[] rows = new int[words.length];
    Arrays.setAll(rows, row -> ranks.isNull(row) ? -1 : idsByRank[(int) words[row]]);
    return values.gather(rows, rows.length);
  }

  @Override
  public void close() {
    distinctValues.close();
    memory.close();
  }

  private void numberValues(List<Batch> batches, Spool rows) {
    for (Batch batch : batches) {
      int[] newIds =
          ids.findIds(Keys.encodeValues(batch.vectors().getFirst(), VectorType.of(type)), true);
      rows.append(
          batch.appendColumns(
              List.of(
                  Words.createWords(
                      VectorType.INTEGER, newIds.length, new BitSet(), row -> newIds[row]))));
    }
    rows.finish();
    values = Batch.concatenateColumn(batches, 0);
  }
}
