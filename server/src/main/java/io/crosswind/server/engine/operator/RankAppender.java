package io.crosswind.server.engine.operator;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.engine.key.BloomFilter;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Appends, for each of the text {@code columns}, the rank of its value in its collation. Text
 * decides the order only among rows with equal {@code leadingKeys}, so a row that certainly ties
 * with no other gets NULL, and PostgreSQL need not sort its value.
 */
public record RankAppender(
    StageContext context,
    RowSource input,
    List<KeyColumn> leadingKeys,
    List<Integer> columns,
    List<TextRanks> ranks)
    implements RowSource {
  @Override
  public void produceRows(Consumer<Batch> sink) {
    try (Spool rows = context.createSpool();
        MemoryReservation memory = context.createReservation()) {
      input.produceRows(batch -> rows.append(appendHashes(batch)));
      rows.finish();
      var scan = new SpoolScan(context, rows);
      BloomFilter ties = findTies(scan, memory);
      scan.produceRows(batch -> {
        int[] tiedRows = selectTiedRows(batch, ties);
        for (int index = 0; index < columns.size() && tiedRows.length > 0; index++) {
          ranks.get(index).addValues(selectValues(batch, index, tiedRows));
        }
      });
      ranks.forEach(TextRanks::rankValues);
      scan.produceRows(batch -> sink.accept(replaceHashes(batch, selectTiedRows(batch, ties))));
    } finally {
      ranks.forEach(TextRanks::close);
    }
  }

  @Override
  public long getMaxRowCount() {
    return input.getMaxRowCount();
  }

  private Batch appendHashes(Batch batch) {
    return batch.appendColumns(
        List.of(
            new LongVector(
                VectorType.INTEGER,
                Keys.encodeRows(batch, leadingKeys).computeHashes(),
                new BitSet())));
  }

  /** Returns a filter that has each hash that occurs more than once. */
  private static BloomFilter findTies(SpoolScan scan, MemoryReservation memory) {
    var seen = BloomFilter.create(scan.getMaxRowCount(), memory::tryGrow);
    var ties = BloomFilter.create(scan.getMaxRowCount(), memory::tryGrow);
    scan.produceRows(batch -> {
      for (long hash : readHashes(batch)) {
        if (seen.addHash(hash)) {
          ties.addHash(hash);
        }
      }
    });
    return ties;
  }

  private static int[] selectTiedRows(Batch batch, BloomFilter ties) {
    long[] hashes = readHashes(batch);
    int[] rows = new int[hashes.length];
    int count = 0;
    for (int row = 0; row < hashes.length; row++) {
      rows[count] = row;
      count += ties.mayContain(hashes[row]) ? 1 : 0;
    }
    return Arrays.copyOf(rows, count);
  }

  private Batch replaceHashes(Batch batch, int[] tiedRows) {
    int[] positions = new int[batch.rowCount()];
    Arrays.fill(positions, -1);
    for (int position = 0; position < tiedRows.length; position++) {
      positions[tiedRows[position]] = position;
    }
    List<ColumnVector> vectors =
        new ArrayList<>(batch.vectors().subList(0, batch.vectors().size() - 1));
    for (int index = 0; index < columns.size(); index++) {
      vectors.add(
          ranks
              .get(index)
              .findRanks(selectValues(batch, index, tiedRows))
              .gather(positions, positions.length));
    }
    return new Batch(batch.rowCount(), vectors);
  }

  private ColumnVector selectValues(Batch batch, int index, int[] rows) {
    return batch
        .selectColumns(List.of(columns.get(index)))
        .filterRows(rows, rows.length)
        .vectors()
        .getFirst();
  }

  private static long[] readHashes(Batch batch) {
    return Words.readWords(batch.vectors().getLast(), VectorType.INTEGER);
  }
}
