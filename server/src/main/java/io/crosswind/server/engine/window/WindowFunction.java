package io.crosswind.server.engine.window;

import io.crosswind.server.batch.ColumnVector;

/** A compiled window call. */
public interface WindowFunction {
  /**
   * Returns the value for each row of {@code window}. Reserves in {@code memory} what it allocates
   * beyond one word for each row.
   */
  ColumnVector evaluate(SortedWindow window, WindowMemory memory);
}
