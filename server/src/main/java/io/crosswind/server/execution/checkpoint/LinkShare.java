package io.crosswind.server.execution.checkpoint;

/**
 * Admits checkpoints to one link only while all the rows that are offered fit in a small share of
 * it. Copying a part of a larger output would slow a query without a fault as much as it would
 * speed up one with a fault. Thread-safe.
 */
final class LinkShare {
  private static final double MAX_SHARE = 0.1;

  /** The time constant of the offered rate's moving average. */
  private static final double WINDOW_SECONDS = 5;

  /** An update's own packets are about this large. */
  private static final double FREE_BYTE_COUNT = 1_500;

  private double recentByteCount;
  private double lastOfferSeconds = Double.NEGATIVE_INFINITY;

  /** Returns whether {@code byteCount} may be sent. It counts as offered in either case. */
  synchronized boolean offerBytes(double byteCount, double linkBytesPerSecond, double nowSeconds) {
    recentByteCount =
        byteCount
            + recentByteCount
                * Math.exp(Math.min(0, lastOfferSeconds - nowSeconds) / WINDOW_SECONDS);
    lastOfferSeconds = nowSeconds;
    return byteCount <= FREE_BYTE_COUNT
        || recentByteCount <= MAX_SHARE * linkBytesPerSecond * WINDOW_SECONDS;
  }
}
