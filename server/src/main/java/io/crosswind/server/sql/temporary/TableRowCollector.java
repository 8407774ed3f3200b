package io.crosswind.server.sql.temporary;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects the rows of a table, up to the limit. */
public final class TableRowCollector implements Consumer<Batch> {
  public static final int MAX_BYTE_COUNT = 32 << 20;

  private final List<Batch> batches = new ArrayList<>();
  private long byteCount;

  @Override
  public void accept(Batch batch) {
    byteCount += batch.getByteCount();
    checkSize(byteCount);
    batches.add(batch);
  }

  public ConstantRows toRows(int columnCount) {
    return ConstantRows.of(batches, columnCount);
  }

  public static void checkSize(long byteCount) {
    if (byteCount > MAX_BYTE_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the temporary tables of a session are limited to %d MiB"
              .formatted(MAX_BYTE_COUNT >> 20));
    }
  }
}
