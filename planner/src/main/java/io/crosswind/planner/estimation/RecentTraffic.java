package io.crosswind.planner.estimation;

/**
 * Decides whether queries send enough over a link that a drop of its bandwidth would delay them.
 */
final class RecentTraffic {
  private static final double HALF_LIFE_SECONDS = 10;

  /** Bounds the time for which one large transfer keeps the link in use, to 30 s. */
  private static final double MAX_THRESHOLD_MULTIPLE = 8;

  private final double minByteCount;
  private double byteCount;
  private double updateSeconds;

  /** A link is in use while its exponentially decayed bytes exceed {@code minByteCount}. */
  RecentTraffic(double minByteCount) {
    this.minByteCount = minByteCount;
  }

  void addBytes(double nowSeconds, double addedByteCount) {
    byteCount =
        Math.min(
            MAX_THRESHOLD_MULTIPLE * minByteCount, decayByteCount(nowSeconds) + addedByteCount);
    updateSeconds = nowSeconds;
  }

  boolean isLinkInUse(double nowSeconds) {
    return decayByteCount(nowSeconds) > minByteCount;
  }

  private double decayByteCount(double nowSeconds) {
    return byteCount * Math.pow(0.5, Math.max(0, nowSeconds - updateSeconds) / HALF_LIFE_SECONDS);
  }
}
