package io.crosswind.server.exchange;

/**
 * The direct link from this node to another. Counts are totals, since this process started, of what
 * this node sent.
 *
 * @param silentNanos the time since anything arrived on the link
 * @param unackedByteCount bulk bytes that are queued or in flight
 * @param oldestUnackedByteCount the size of the first message of those bytes
 * @param stalledNanos the time since the last acknowledgement, or 0 if no bulk byte awaits one
 * @param congestionWindowByteCount summed over the bulk connections in use
 * @param pacingBytesPerSecond summed over the bulk connections in use
 * @param controlByteCount control bytes on the wire, with TCP and IP headers
 * @param bulkByteCount bulk bytes on the wire, with TCP and IP headers
 */
public record LinkCounters(
    boolean isConnected,
    boolean usesBbr,
    long silentNanos,
    long unackedByteCount,
    long oldestUnackedByteCount,
    long stalledNanos,
    long segmentCount,
    long retransmittedSegmentCount,
    long congestionWindowByteCount,
    long pacingBytesPerSecond,
    long controlByteCount,
    long bulkByteCount) {
  static final LinkCounters DISCONNECTED =
      new LinkCounters(false, false, Long.MAX_VALUE, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
