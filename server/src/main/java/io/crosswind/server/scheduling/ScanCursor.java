package io.crosswind.server.scheduling;

import io.crosswind.planner.plan.Operation;

/**
 * One scan's way through its table, and the size of its chunks. See {@link ScanLayout} for
 * positions. Not thread-safe.
 */
final class ScanCursor {

  /** 16 MiB. The first chunk is small, because the estimate may be far off. */
  private static final long FIRST_CHUNK_PAGE_COUNT = 2_048;

  private static final int MAX_GROWTH_FACTOR = 4;

  /** If half of a chunk's pages take this fraction of its time, the pages are not what costs. */
  private static final double MIN_FIXED_TIME_FRACTION = 0.8;

  final long tablePageCount;
  private final ScanLayout layout;
  private long minChunkPageCount;
  private final long maxChunkPageCount;
  private final long endPosition;
  private long position;
  private long finishedPageCount;
  private long pageLimit = FIRST_CHUNK_PAGE_COUNT;
  private double pageSeconds;

  /** A recent chunk, with which much smaller ones are compared. */
  private long referencePageCount;

  private double referenceSeconds;

  ScanCursor(
      ScanLayout layout,
      long startPosition,
      long minChunkPageCount,
      long maxChunkPageCount,
      double expectedSeconds) {
    this.layout = layout;
    tablePageCount = layout.getPageCount();
    this.minChunkPageCount = minChunkPageCount;
    this.maxChunkPageCount = Math.max(minChunkPageCount, maxChunkPageCount);
    position = startPosition;
    endPosition = startPosition + tablePageCount;
    pageSeconds = expectedSeconds / (double) tablePageCount;
  }

  long getPosition() {
    return position;
  }

  long getMaxChunkPageCount() {
    return maxChunkPageCount;
  }

  boolean isExhausted() {
    return position == endPosition;
  }

  /** Returns where the next chunk ends, if up to {@code parallelism} chunks run at once. */
  long chooseChunkEnd(double targetSeconds, int parallelism) {
    double seconds =
        Math.clamp(
            pageSeconds * (double) tablePageCount / parallelism,
            Operation.Chunking.MIN_CHUNK_SECONDS,
            targetSeconds);
    long pageCount =
        Math.clamp(
            (long) Math.min((double) pageLimit, Math.ceil(seconds / pageSeconds)),
            minChunkPageCount,
            maxChunkPageCount);
    return Math.min(position + pageCount, Math.min(endPosition, layout.findHeapEnd(position)));
  }

  PageRange takeChunk(long chunkEndPosition) {
    PageRange range = layout.createRange(position, chunkEndPosition);
    position = chunkEndPosition;
    return range;
  }

  /** Advances over {@code finished} pages, but leaves the last position to a chunk. */
  void skipPages(FinishedPages finished) {
    while (position < endPosition - 1) {
      long pageCount =
          Math.min(
              endPosition - 1 - position,
              finished.countDownward(layout.createRange(position, position + 1)));
      if (pageCount == 0) {
        return;
      }
      position += pageCount;
      finishedPageCount += pageCount;
    }
  }

  void finishChunk(long pageCount, double seconds) {
    raiseMinimumForFixedTime(pageCount, seconds);
    finishedPageCount += pageCount;
    double weight = (double) pageCount / (double) Math.min(finishedPageCount, 4 * pageLimit);
    pageSeconds += Math.min(1, weight) * (seconds / (double) pageCount - pageSeconds);
    pageLimit =
        Math.clamp(
            MAX_GROWTH_FACTOR * pageCount,
            Math.min(pageLimit, maxChunkPageCount),
            maxChunkPageCount);
  }

  /** Smaller chunks only multiply the work that each one repeats, such as reading another table. */
  private void raiseMinimumForFixedTime(long pageCount, double seconds) {
    if (2 * pageCount > referencePageCount) {
      if (pageCount >= referencePageCount || seconds > referenceSeconds) {
        referencePageCount = pageCount;
        referenceSeconds = seconds;
      }
    } else if (referenceSeconds > Operation.Chunking.CHUNK_SECONDS
        && seconds > MIN_FIXED_TIME_FRACTION * referenceSeconds) {
      minChunkPageCount =
          Math.clamp(MAX_GROWTH_FACTOR * referencePageCount, minChunkPageCount, maxChunkPageCount);
    }
  }

  double getFinishedFraction() {
    return (double) finishedPageCount / (double) tablePageCount;
  }

  double predictSeconds(long pageCount) {
    return pageSeconds * (double) pageCount;
  }

  double estimateRemainingSeconds() {
    return predictSeconds(tablePageCount - finishedPageCount);
  }
}
