package io.crosswind.planner.estimation;

/**
 * Decides whether queries send enough over a link that a drop of its bandwidth would delay them.
 */
final class RecentTraffic {
  private static final double HALF_LIFE_SECONDS = 10;
  private static final double MIN_BYTE_COUNT = 30_000;

  /** Bounds the time for which one large transfer keeps the link in use, to 30 s. */
  private static final double MAX_BYTE_COUNT = 8 * MIN_BYTE_COUNT;

  private double byteCount;
  private double updateSeconds;

  void addBytes(double nowSeconds, double addedByteCount) {
    byteCount = Math.min(MAX_BYTE_COUNT, decayByteCount(nowSeconds) + addedByteCount);
    updateSeconds = nowSeconds;
  }

  boolean isLinkInUse(double nowSeconds) {
    return decayByteCount(nowSeconds) > MIN_BYTE_COUNT;
  }

  private double decayByteCount(double nowSeconds) {
    return byteCount * Math.pow(0.5, Math.max(0, nowSeconds - updateSeconds) / HALF_LIFE_SECONDS);
  }
}
