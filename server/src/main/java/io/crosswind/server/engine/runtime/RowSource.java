package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Batch;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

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

  /**
   * Returns whether {@link #produceRows} may be stopped and called again, at little cost. That
   * requires {@link #setRetained} before the first call.
   */
  default boolean isRescannable() {
    return false;
  }

  /**
   * Rows that are not retained may be released as they are read, so the running call of {@link
   * #produceRows} is the last, or else the next one. Any thread may call this.
   */
  default void setRetained(boolean isRetained) {}

  /**
   * Passes {@link #getMaxRowCount} to {@code action}, which must take no lock, once all rows have
   * arrived. Only a rescannable source does.
   */
  default void onCompletion(LongConsumer action) {}

  /**
   * Lets the joins of this pipeline build their tables before {@link #produceRows}, and passes on
   * an action for each that releases it.
   */
  default void startEarlyBuilds(Consumer<Runnable> releaseCollector) {}

  /**
   * Returns the rows that have arrived, or empty if this source does not read spools row by row.
   */
  default Optional<SpoolPosition> findArrivedRows() {
    return Optional.empty();
  }

  /**
   * Returns the rows between two results of {@link #findArrivedRows}.
   *
   * @param end null for all rows after {@code start}
   * @param isLast whether no slice is read after this one, whose {@link #setRetained} then applies
   *     to the whole source
   */
  default RowSource sliceRows(SpoolPosition start, @Nullable SpoolPosition end, boolean isLast) {
    throw new UnsupportedOperationException(getClass() + " has no positions");
  }
}
