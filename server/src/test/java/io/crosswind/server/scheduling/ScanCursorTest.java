package io.crosswind.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.schema.TableName;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;

class ScanCursorTest {
  private static final long PAGE_COUNT = 28_000;

  @Test
  void stopsShrinkingChunksWhoseTimeDoesNotShrink() {
    assertThat(countChunks(pageCount -> 0.7 + 5e-6 * (double) pageCount)).isLessThan(10);
  }

  @Test
  void shrinksChunksWhoseTimeFollowsTheirPages() {
    assertThat(countChunks(pageCount -> 1e-3 * (double) pageCount)).isGreaterThan(100);
  }

  private static int countChunks(LongToDoubleFunction chunkSeconds) {
    var layout =
        new ScanLayout(List.of(new ScanLayout.Heap(new TableName("public", "t"), PAGE_COUNT)));
    var cursor = new ScanCursor(layout, 0, 20, Operation.Chunking.MAX_CHUNK_PAGE_COUNT, 1);
    int chunkCount = 0;
    for (; !cursor.isExhausted(); chunkCount++) {
      long pageCount =
          cursor.takeChunk(cursor.chooseChunkEnd(Operation.Chunking.CHUNK_SECONDS, 2)).pageCount();
      cursor.finishChunk(pageCount, chunkSeconds.applyAsDouble(pageCount));
    }
    return chunkCount;
  }
}
