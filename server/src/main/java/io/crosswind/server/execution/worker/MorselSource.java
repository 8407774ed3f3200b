package io.crosswind.server.execution.worker;

import io.crosswind.server.batch.Spool;
import org.jspecify.annotations.Nullable;

/** A sequence of batches that are not decoded yet, read once by one thread. */
public interface MorselSource {
  /** Blocks for the next batch; returns null at the end. */
  Spool.@Nullable Morsel takeMorsel();

  /** Returns null if no batch is available now. A source that can block must override this. */
  default Spool.@Nullable Morsel pollMorsel() {
    return takeMorsel();
  }

  /** Declares that the oldest batch that has not been released will not be decoded again. */
  default void releaseMorsel() {}
}
