package io.crosswind.server.batch;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A sequence of batches, read once by one thread. */
public interface BatchSource {
  long TIME_SLICE_NANOS = 10_000_000;

  /** Blocks for the next batch; returns null at the end and throws QueryException on failure. */
  @Nullable Batch readBatch();

  /**
   * Reads every remaining batch. Virtual threads are not preempted, so a long loop yields its
   * carrier; otherwise it would hold up heartbeats and short queries.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  default void forEachBatch(Consumer<Batch> action) {
    long sliceStartNanos = System.nanoTime();
    for (Batch batch = readBatch(); batch != null; batch = readBatch()) {
      action.accept(batch);
      if (System.nanoTime() - sliceStartNanos > TIME_SLICE_NANOS) {
        Thread.yield();
        sliceStartNanos = System.nanoTime();
      }
    }
  }
}
