package io.crosswind.server.batch;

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

  /** Fills {@code bytes} with the values, and {@code ends} with the offset after each. */
  void decodeValues(SectionReader reader, byte[] bytes, int[] ends);
}
