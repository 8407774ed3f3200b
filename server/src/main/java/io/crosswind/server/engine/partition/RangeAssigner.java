package io.crosswind.server.engine.partition;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.KeySorter;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Runs an {@link Operation.RangeAssignment}. */
public record RangeAssigner(
    StageContext context, RowSource input, RowSource sample, List<KeyColumn> keys, int rangeCount)
    implements RowSource {
  @Override
  public void produceRows(Consumer<Batch> sink) {
    Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    sample.produceRows(batches::add);
    // Only an input without rows has no sample.
    if (!batches.isEmpty()) {
      Keys boundaries =
          context.callTask(
              sample.getMaxRowCount(),
              () -> chooseBoundaries(Batch.concatenate(List.copyOf(batches))));
      input.produceRows(batch -> {
        int[] positions = boundaries.findPositions(Keys.encodeRows(batch, keys));
        sink.accept(
            batch.appendColumns(
                List.of(
                    Words.createWords(
                        VectorType.INTEGER,
                        positions.length,
                        new BitSet(),
                        row -> positions[row] / 2))));
      });
    }
  }

  /** Returns the last key of each range but the last. */
  private Keys chooseBoundaries(Batch rows) {
    Keys sampleKeys =
        Keys.encodeRows(
            rows,
            IntStream.range(0, keys.size())
                .mapToObj(index ->
                    new KeyColumn(
                        index,
                        keys.get(index).type(),
                        keys.get(index).isDescending(),
                        keys.get(index).areNullsFirst()))
                .toList());
    long[] weights = Words.readWords(rows.vectors().getLast(), VectorType.INTEGER);
    long totalWeight = LongStream.of(weights).sum();
    List<Keys> boundaries = new ArrayList<>();
    long weight = 0;
    int endedCount = 0;
    for (int row : KeySorter.sortRows(sampleKeys)) {
      weight += weights[row];
      int count = (int) Math.min(rangeCount - 1, weight * rangeCount / totalWeight);
      if (count > endedCount
          && (boundaries.isEmpty() || sampleKeys.compareRows(row, boundaries.getLast(), 0) != 0)) {
        boundaries.add(sampleKeys.copyRow(row));
      }
      endedCount = count;
    }
    return Keys.concatenate(boundaries);
  }
}
