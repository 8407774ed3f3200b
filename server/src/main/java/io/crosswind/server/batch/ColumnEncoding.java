package io.crosswind.server.batch;

import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A lossless representation of a column's non-null values, chosen by their text alone. */
interface ColumnEncoding {
  /**
   * Returns the action that writes the values, or null if one of them does not fit this encoding.
   *
   * @param rows the rows that are not NULL
   */
  @Nullable Consumer<SectionWriter> tryEncode(TextColumn column, int[] rows);

  /** Reads a column that has a value, and whose values take {@code byteCount} bytes as text. */
  ColumnVector decodeColumn(SectionReader reader, int rowCount, BitSet nulls, int byteCount);
}
