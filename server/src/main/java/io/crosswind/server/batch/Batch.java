package io.crosswind.server.batch;

import java.util.List;

/** Immutable rows. A batch may have rows but no columns. */
public record Batch(int rowCount, List<TextColumn> columns) {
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
    return 64 + getByteCount() + (3L * rowCount + 128) * columns.size();
  }

  /** Returns the given columns, without copying values. */
  public Batch selectColumns(List<Integer> columnIndexes) {
    return new Batch(rowCount, columnIndexes.stream().map(columns::get).toList());
  }
}
