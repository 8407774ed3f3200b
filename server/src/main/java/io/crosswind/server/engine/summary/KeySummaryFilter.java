package io.crosswind.server.engine.summary;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.engine.key.BloomFilter;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.operator.MapOperator;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Runs an {@link Operation.KeySummaryProbe}. */
public record KeySummaryFilter(
    StageContext context,
    RowSource input,
    RowSource summaries,
    List<KeyColumn> keys,
    boolean isNegated)
    implements RowSource {

  @Override
  public void produceRows(Consumer<Batch> sink) {
    var bitmap = new KeyBitmap();
    Map<Long, BloomFilter> filters = new ConcurrentHashMap<>();
    try (MemoryReservation memory = context.createReservation()) {
      summaries.produceRows(batch -> {
        TextColumn column = batch.vectors().getFirst().toText();
        for (int row = 0; row < batch.rowCount(); row++) {
          SummaryFragment fragment = SummaryFragment.readFragment(column, row);
          memory.growRequired(
              fragment.filterId() == 0 ? KeyBitmap.PAGE_BYTE_COUNT : column.getLength(row));
          if (fragment.filterId() == 0) {
            bitmap.addFragment(fragment);
            continue;
          }
          long[] words =
              filters
                  .computeIfAbsent(
                      fragment.filterId(),
                      _ -> new BloomFilter(new long[fragment.filterWordCount()]))
                  .words();
          for (int index = 0; index < fragment.words().length; index++) {
            KeyBitmap.setBits(words, (int) fragment.position() + index, fragment.words()[index]);
          }
        }
      });
      new MapOperator(input, batch -> filterBatch(batch, bitmap, filters.values()))
          .produceRows(sink);
    }
  }

  private Batch filterBatch(Batch batch, KeyBitmap bitmap, Collection<BloomFilter> filters) {
    boolean[] isPresent = new boolean[batch.rowCount()];
    if (bitmap.getPageCount() > 0) {
      bitmap.markKeys(
          Words.readWords(batch.vectors().get(keys.getFirst().index()), VectorType.INTEGER),
          isPresent);
    }
    long[] hashes = filters.isEmpty() ? new long[0] : Keys.encodeRows(batch, keys).computeHashes();
    for (BloomFilter filter : filters) {
      for (int row = 0; row < hashes.length; row++) {
        isPresent[row] |= filter.mayContain(hashes[row]);
      }
    }
    Keys.findNullRows(batch, keys).stream().forEach(row -> isPresent[row] = false);
    int[] rows = new int[isPresent.length];
    int count = 0;
    for (int row = 0; row < isPresent.length; row++) {
      rows[count] = row;
      count += isPresent[row] == isNegated ? 0 : 1;
    }
    return batch.filterRows(rows, count);
  }
}
