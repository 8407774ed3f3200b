package io.crosswind.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class FinishedPagesTest {
  private static final List<TableName> HEAPS =
      List.of(new TableName("public", "a"), new TableName("public", "b"));
  private static final int MAX_PAGE_COUNT = 60;

  @Test
  void resumedScanReadsEachRemainingPageOnceWhateverSizesTheGatewaysAssume() {
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new SplittableRandom(seed);
      List<PageRange> finished = new ArrayList<>(listChunks(random, FinishedPages.NONE));
      double omittedFraction = random.nextDouble() - 0.2;
      finished.removeIf(_ -> random.nextDouble() < omittedFraction);
      var pages = new FinishedPages(finished);
      List<PageRange> ranges = new ArrayList<>(finished);
      listChunks(random, pages).forEach(chunk -> ranges.addAll(pages.subtractFrom(chunk)));

      for (TableName heap : HEAPS) {
        for (long page = 0; page < 2 * MAX_PAGE_COUNT; page++) {
          assertThat(countRanges(ranges, heap, page))
              .as("seed %d, page %d of %s", seed, page, heap)
              .isOne();
        }
      }
    }
  }

  @Test
  void cursorSkipsFinishedPages() {
    TableName heap = HEAPS.getFirst();
    var cursor =
        new ScanCursor(new ScanLayout(List.of(new ScanLayout.Heap(heap, 100))), 0, 1, 1, 1);
    cursor.skipPages(new FinishedPages(List.of(new PageRange(heap, 30, 50, true))));

    assertThat(cursor.getFinishedFraction()).isEqualTo(0.7);
    assertThat(cursor.takeChunk(100)).isEqualTo(new PageRange(heap, 0, 30, false));
  }

  private static long countRanges(List<PageRange> ranges, TableName heap, long page) {
    return ranges.stream()
        .filter(range -> range.table().equals(heap) && range.firstPage() <= page)
        .filter(range -> range.isLast() || page < range.firstPage() + range.pageCount())
        .count();
  }

  /** Returns the chunks of a pass that assumes random sizes, and starts at a random position. */
  private static List<PageRange> listChunks(RandomGenerator random, FinishedPages skipped) {
    var layout =
        new ScanLayout(
            HEAPS.stream()
                .map(heap -> new ScanLayout.Heap(heap, random.nextInt(MAX_PAGE_COUNT)))
                .toList());
    int chunkPageCount = random.nextInt(1, 12);
    var cursor =
        new ScanCursor(layout, random.nextLong(layout.getPageCount()), chunkPageCount, 0, 1);
    List<PageRange> chunks = new ArrayList<>();
    while (!cursor.isExhausted()) {
      cursor.skipPages(skipped);
      chunks.add(cursor.takeChunk(cursor.chooseChunkEnd(1, 1)));
    }
    return chunks;
  }
}
