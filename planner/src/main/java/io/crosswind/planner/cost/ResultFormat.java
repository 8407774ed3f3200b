package io.crosswind.planner.cost;

/** Decides whether a server sends a result as rows or as packed columns, and gives its size. */
public final class ResultFormat {
  /** On a shorter path the bytes cost less than packing them. */
  private static final double MIN_PACKED_ROUND_TRIP_SECONDS = 0.01;

  /** As rows, a larger result overflows TCP's initial window if its estimate is a little low. */
  private static final double MIN_PACKED_BYTE_COUNT = 2_000;

  /** The server holds a packed result until its end, and would write a larger one to disk. */
  private static final double MAX_PACKED_BYTE_COUNT = 8e6;

  /** About 0.3 for integer keys, 0.45 for a uuid and 1 for text. */
  private static final double PACKED_BYTES_PER_TEXT_BYTE = 0.55;

  private ResultFormat() {}

  /** {@code isChunk} marks one page range of a scan, whose result is small whatever the scan's. */
  public static boolean isPacked(double textByteCount, boolean isChunk, double roundTripSeconds) {
    return roundTripSeconds > MIN_PACKED_ROUND_TRIP_SECONDS
        && (isChunk
            || (textByteCount > MIN_PACKED_BYTE_COUNT && textByteCount < MAX_PACKED_BYTE_COUNT));
  }

  /** Returns the bytes on the wire. Most results that are too large to pack at once are chunked. */
  public static double computeByteCount(
      double rowCount, double textByteCount, double roundTripSeconds) {
    return ClusterCostModel.MESSAGE_BYTE_COUNT
        + (isPacked(textByteCount, textByteCount >= MAX_PACKED_BYTE_COUNT, roundTripSeconds)
            ? PACKED_BYTES_PER_TEXT_BYTE * textByteCount
            : rowCount * 8 + textByteCount * 1.4);
  }
}
