package io.crosswind.server.batch;

import java.util.BitSet;

/**
 * An immutable column of nullable values. A value of any type can be held as its text, so the same
 * column may be a {@link TextColumn} in one batch and a {@link LongVector} in the next.
 */
public sealed interface ColumnVector permits TextColumn, LongVector, DictionaryVector, UuidVector {
  int getRowCount();

  /** Returns the rows that are NULL. The caller must not modify the set. */
  BitSet getNulls();

  boolean isNull(int row);

  /** Returns the values as PostgreSQL's text. */
  TextColumn toText();

  /** Returns the values at the first {@code count} of {@code rows}. The index -1 yields NULL. */
  ColumnVector gather(int[] rows, int count);

  /** Returns the size of the values as text, which a typed vector estimates from a sample. */
  long getTextByteCount();

  long getHeapByteCount();

  /** Returns the heap size without a dictionary, which a concatenation or a key may discard. */
  default long getExpandedByteCount() {
    return getHeapByteCount();
  }

  /** Returns an upper bound of the bytes that one value takes in memory. */
  int getMaxValueByteCount();
}
