package io.crosswind.server.engine.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.KeySorter;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.BatchSizes;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.StageContext;
import io.crosswind.server.engine.runtime.StatePool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code count} rows in the order of {@code keys}. {@code count} must be positive.
 *
 * @param keepsTies whether the rows that equal the last one follow it
 */
public record TopN(
    StageContext context, RowSource input, List<KeyColumn> keys, int count, boolean keepsTies)
    implements RowSource {
  /** Each task keeps this many candidates, so a larger limit is a sort. */
  public static final int MAX_COUNT = 20_000;

  @Override
  public void produceRows(Consumer<Batch> sink) {
    var pool = new StatePool<>(context, Candidates::new);
    try {
      input.produceRows(batch -> pool.useState(candidates -> candidates.addRows(batch)));
      List<Batch> batches =
          pool.listStates().stream().flatMap(candidates -> candidates.batches.stream()).toList();
      if (!batches.isEmpty()) {
        context.runTask(
            batches.stream().mapToLong(Batch::rowCount).sum(),
            () -> {
              Batch rows = Batch.concatenate(batches);
              BatchSizes.emitRows(context, rows, findFirstRows(Keys.encodeRows(rows, keys)), sink);
            });
      }
    } finally {
      pool.listStates().forEach(candidates -> candidates.memory.close());
    }
  }

  @Override
  public long getMaxRowCount() {
    return keepsTies ? input.getMaxRowCount() : count;
  }

  private int[] findFirstRows(Keys rowKeys) {
    int[] rows = KeySorter.sortRows(rowKeys);
    int end = Math.min(count, rows.length);
    while (keepsTies
        && end < rows.length
        && rowKeys.compareRows(rows[end], rowKeys, rows[end - 1]) == 0) {
      end++;
    }
    return Arrays.copyOf(rows, end);
  }

  /** One task's best rows so far. */
  private final class Candidates {
    private final List<Batch> batches = new ArrayList<>();
    private final MemoryReservation memory = context.createReservation();
    private int rowCount;
    private int keptCount;

    /** The key of the last of {@code count} known rows. Only a smaller key can displace one. */
    private @Nullable Keys threshold;

    void addRows(Batch batch) {
      Batch rows = threshold == null ? batch : selectSmallerRows(batch, threshold);
      if (rows.rowCount() == 0) {
        return;
      }
      batches.add(rows);
      rowCount += rows.rowCount();
      if (rowCount >= 2 * Math.max(count, keptCount)
          || !memory.tryGrow(2 * rows.getExpandedByteCount())) {
        discardLastRows();
      }
    }

    private Batch selectSmallerRows(Batch batch, Keys bound) {
      Keys rowKeys = Keys.encodeRows(batch, keys);
      int[] rows = new int[batch.rowCount()];
      int selectedCount = 0;
      for (int row = 0; row < rows.length; row++) {
        if (rowKeys.compareRows(row, bound, 0) < (keepsTies ? 1 : 0)) {
          rows[selectedCount++] = row;
        }
      }
      return batch.filterRows(rows, selectedCount);
    }

    private void discardLastRows() {
      Batch rows = Batch.concatenate(batches);
      Keys rowKeys = Keys.encodeRows(rows, keys);
      int[] first = findFirstRows(rowKeys);
      rowCount = first.length;
      keptCount = rowCount;
      threshold = rowCount >= count ? rowKeys.copyRow(first[count - 1]) : null;
      batches.clear();
      batches.add(rows.gather(first, rowCount));
      memory.releaseAll();
      long byteCount = 2 * batches.getFirst().getExpandedByteCount();
      if (context.getFlow().scope().isReleasing()) {
        // The stage's inputs are released, so it cannot start again in the private PostgreSQL.
        memory.growRequired(byteCount);
      } else {
        memory.grow(byteCount, "ORDER BY with LIMIT");
      }
    }
  }
}
