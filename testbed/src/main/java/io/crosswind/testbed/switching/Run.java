package io.crosswind.testbed.switching;

import java.util.Locale;

/**
 * One timed query.
 *
 * @param seconds the timeout if the query did not finish
 * @param chunkCount the chunks that the ledger's servers logged as completed
 * @param repeatedChunkCount those that the same server had completed before
 * @param movedChunkCount those that another copy had completed, under a snapshot that was given up
 */
record Run(
    double seconds,
    boolean isFinished,
    int switchCount,
    int chunkCount,
    int repeatedChunkCount,
    int movedChunkCount) {
  Run addSeconds(double extraSeconds) {
    return new Run(
        seconds + extraSeconds,
        isFinished,
        switchCount,
        chunkCount,
        repeatedChunkCount,
        movedChunkCount);
  }

  String formatTime() {
    return String.format(Locale.ROOT, isFinished ? "%.2f" : ">%.0f", seconds);
  }

  String formatDetails() {
    return "%s s, %d switches; chunks: %d completed, %d repeated, %d moved"
        .formatted(formatTime(), switchCount, chunkCount, repeatedChunkCount, movedChunkCount);
  }
}
