package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Batch;
import java.util.function.Consumer;

/** An operator with its inputs. */
public interface RowSource {
  /**
   * Passes every row to {@code sink}, in batches that are not empty, from several tasks at once
   * unless the rows are ordered. Only the driver calls this.
   */
  void produceRows(Consumer<Batch> sink);

  /** Returns an upper bound of the row count, as far as it is known now. */
  default long getMaxRowCount() {
    return Long.MAX_VALUE;
  }

  /** Returns whether {@link #produceRows} may be stopped and called again, at little cost. */
  default boolean isRescannable() {
    return false;
  }
}
