package io.crosswind.server.batch;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A sequence of batches, read once by one thread. */
public interface BatchSource {
  /** Blocks for the next batch; returns null at the end and throws QueryException on failure. */
  @Nullable Batch readBatch();

  /** Reads every remaining batch. */
  default void forEachBatch(Consumer<Batch> action) {
    for (Batch batch = readBatch(); batch != null; batch = readBatch()) {
      action.accept(batch);
    }
  }
}
