package io.crosswind.server.batch;

import org.jspecify.annotations.Nullable;

/** A sequence of batches, read once by one thread. */
public interface BatchSource {
  /** Blocks for the next batch; returns null at the end and throws QueryException on failure. */
  @Nullable Batch readBatch();
}
