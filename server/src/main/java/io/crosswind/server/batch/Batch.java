package io.crosswind.server.batch;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable rows. A batch may have rows but no columns.
 *
 * @param compressedForm the bytes that the batch was decoded from, which spare encoding it again
 */
public record Batch(int rowCount, List<TextColumn> columns, byte @Nullable [] compressedForm) {
  public Batch(int rowCount, List<TextColumn> columns) {
    this(rowCount, columns, null);
  }

  /** Returns the size as uncompressed text, with one separator for each value. */
  public long getByteCount() {
    long byteCount = (long) rowCount * columns.size();
    for (TextColumn column : columns) {
      byteCount += column.getOffset(rowCount) - column.getOffset(0);
    }
    return byteCount;
  }

  /** Returns the approximate heap size, including offsets and object headers. */
  public long getHeapByteCount() {
    return 64
        + getByteCount()
        + (3L * rowCount + 128) * columns.size()
        + (compressedForm == null ? 0 : compressedForm.length);
  }

  /** Returns the given columns, without copying values. */
  public Batch selectColumns(List<Integer> columnIndexes) {
    return new Batch(rowCount, columnIndexes.stream().map(columns::get).toList());
  }
}
