package io.crosswind.server.source;

import io.crosswind.planner.schema.TableName;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.scheduling.FinishedPages;
import io.crosswind.server.scheduling.PageRange;
import java.util.List;
import java.util.function.Consumer;

/** A statement's output that records each finished chunk, so that another gateway can resume it. */
public interface ResumableOutput extends Consumer<Batch> {
  /** Gets a second reference to each batch of one chunk. */
  interface ChunkRecorder extends Consumer<Batch> {
    ChunkRecorder NONE =
        new ChunkRecorder() {
          @Override
          public void accept(Batch batch) {}

          @Override
          public void finishChunk(List<PageRange> ranges) {}
        };

    /** Notes that the batches are all the rows of {@code ranges}. */
    void finishChunk(List<PageRange> ranges);
  }

  /**
   * Appends the rows that an earlier gateway has read from {@code heaps} in the same snapshot, and
   * returns their pages. Called once, before the first chunk.
   */
  FinishedPages restoreChunks(List<TableName> heaps);

  ChunkRecorder startChunk();
}
