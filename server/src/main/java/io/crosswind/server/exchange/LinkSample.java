package io.crosswind.server.exchange;

/**
 * The direct link from this node to {@code node}. Counts are totals since this process started, of
 * what this node sent.
 *
 * @param rttSeconds the latest heartbeat's round trip, queueing included; NaN before the first
 * @param minRttSeconds the minimum of the recent heartbeats; NaN before the first
 * @param ageSeconds the time since anything arrived on the link
 * @param deliveryBytesPerSecond the kernel's latest delivery rate, summed over the bulk connections
 * @param isApplicationLimited whether that rate was limited by the sender having nothing to send
 * @param bbrBytesPerSecond BBR's bottleneck bandwidth estimate for bulk data, or 0 without BBR
 * @param queuedByteCount bulk bytes that are queued in this process or unsent in the kernel
 * @param ackedByteCount bulk bytes that the peer's TCP has acknowledged
 * @param busySeconds the time during which bulk bytes were unacknowledged; the increase of {@code
 *     ackedByteCount} divided by the increase of this is the goodput
 */
public record LinkSample(
    String node,
    boolean isConnected,
    double rttSeconds,
    double minRttSeconds,
    double ageSeconds,
    double deliveryBytesPerSecond,
    boolean isApplicationLimited,
    double bbrBytesPerSecond,
    long queuedByteCount,
    long ackedByteCount,
    double busySeconds,
    long segmentCount,
    long retransmittedSegmentCount,
    long controlByteCount,
    long bulkByteCount) {}
