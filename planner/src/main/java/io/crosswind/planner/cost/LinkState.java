package io.crosswind.planner.cost;

/**
 * One direction of a network path, as currently estimated. Rates count bytes on the wire.
 *
 * @param bytesPerSecond the rate that a long transfer reaches
 * @param initialBytesPerSecond the rate after the first flight of a transfer; it doubles each round
 *     trip
 * @param lossRate the fraction of segments that are retransmitted
 * @param queuedByteCount bytes that other queries have sent and that are not delivered yet
 * @param logDeviation the standard deviation of the logarithm of {@code bytesPerSecond}
 * @param isPaced whether the sender spreads a window over the round trip, as BBR does. Otherwise a
 *     transfer waits a whole round trip for each further window.
 * @param saturatedBytesPerSecond the rate at which the path was last saturated; 0 if unknown or
 *     refuted by a faster sample. Unlike {@code bytesPerSecond}, it does not decay to a default.
 */
public record LinkState(
    boolean isUp,
    double roundTripSeconds,
    double bytesPerSecond,
    double initialBytesPerSecond,
    double lossRate,
    double queuedByteCount,
    double logDeviation,
    boolean isPaced,
    double saturatedBytesPerSecond) {
  /** The state assumed for a path that has no measurement yet. */
  public static final LinkState UNMEASURED = new LinkState(true, 0.05, 12e6, 12e6, 0, 0, 1);

  /** TCP's initial window, which leaves at once even on a cold connection. */
  public static final double FIRST_FLIGHT_BYTE_COUNT = 12_000;

  private static final double SEGMENT_BYTE_COUNT = 1400;

  /** {@link #FIRST_FLIGHT_BYTE_COUNT} is a lower bound; the window may hold this fraction more. */
  private static final double WINDOW_TOLERANCE = 0.3;

  /** A quiet link carries too few segments to tell this loss rate from 0. */
  private static final double UNSEEN_LOSS_RATE = 0.002;

  /** Creates a state without {@code saturatedBytesPerSecond}. */
  public LinkState(
      boolean isUp,
      double roundTripSeconds,
      double bytesPerSecond,
      double initialBytesPerSecond,
      double lossRate,
      double queuedByteCount,
      double logDeviation,
      boolean isPaced) {
    this(
        isUp,
        roundTripSeconds,
        bytesPerSecond,
        initialBytesPerSecond,
        lossRate,
        queuedByteCount,
        logDeviation,
        isPaced,
        0);
  }

  /** Creates the state of a paced path. */
  public LinkState(
      boolean isUp,
      double roundTripSeconds,
      double bytesPerSecond,
      double initialBytesPerSecond,
      double lossRate,
      double queuedByteCount,
      double logDeviation) {
    this(
        isUp,
        roundTripSeconds,
        bytesPerSecond,
        initialBytesPerSecond,
        lossRate,
        queuedByteCount,
        logDeviation,
        true);
  }

  /** Returns an idle path without loss, on which TCP has already reached the full rate. */
  public static LinkState of(double roundTripSeconds, double bytesPerSecond) {
    return new LinkState(true, roundTripSeconds, bytesPerSecond, bytesPerSecond, 0, 0, 0.1);
  }

  public LinkState withSaturatedRate(double newBytesPerSecond) {
    return new LinkState(
        isUp,
        roundTripSeconds,
        bytesPerSecond,
        initialBytesPerSecond,
        lossRate,
        queuedByteCount,
        logDeviation,
        isPaced,
        newBytesPerSecond);
  }

  LinkState withoutQueue() {
    return new LinkState(
        isUp,
        roundTripSeconds,
        bytesPerSecond,
        initialBytesPerSecond,
        lossRate,
        0,
        logDeviation,
        isPaced,
        saturatedBytesPerSecond);
  }

  /** Returns this state with its rates capped at {@code saturatedBytesPerSecond}, if known. */
  public LinkState limitToSaturatedRate() {
    return saturatedBytesPerSecond == 0
        ? this
        : new LinkState(
            isUp,
            roundTripSeconds,
            Math.min(bytesPerSecond, saturatedBytesPerSecond),
            Math.min(initialBytesPerSecond, saturatedBytesPerSecond),
            lossRate,
            queuedByteCount,
            logDeviation,
            isPaced,
            saturatedBytesPerSecond);
  }

  /** Returns the bytes that an idle connection sends without waiting for an acknowledgement. */
  public double getWindowByteCount() {
    return Math.max(FIRST_FLIGHT_BYTE_COUNT, initialBytesPerSecond * roundTripSeconds / 2);
  }

  /** Returns the one-way time of a transfer that starts now. */
  public double predictSeconds(double byteCount) {
    return predictLatencySeconds(byteCount) + (queuedByteCount + byteCount) / bytesPerSecond;
  }

  /** Returns the part of a transfer's time that does not occupy the link. */
  public double predictLatencySeconds(double byteCount) {
    // A lost segment holds back the stream for about one round trip. Losses in one window overlap.
    double lossProbability = 1 - Math.exp(-lossRate * Math.ceil(byteCount / SEGMENT_BYTE_COUNT));
    return roundTripSeconds * (0.5 + lossProbability) + predictRampUpSeconds(byteCount);
  }

  /**
   * Returns the expected delay from losses that the measured rate does not show yet. It is part of
   * a plan's objective and not of its estimate, because it moves the tail and not the median.
   */
  public double predictLossRiskSeconds(double byteCount) {
    return roundTripSeconds * -Math.expm1(-UNSEEN_LOSS_RATE * byteCount / SEGMENT_BYTE_COUNT);
  }

  /** Returns the time lost while the sender's rate is below {@code bytesPerSecond}. */
  public double predictRampUpSeconds(double byteCount) {
    return isPaced ? predictPacedRampUpSeconds(byteCount) : predictWindowWaitSeconds(byteCount);
  }

  /**
   * Each wait sets in over a range of sizes, because both the size and the window are estimates.
   */
  private double predictWindowWaitSeconds(double byteCount) {
    double waitSeconds = 0;
    double sentByteCount = 0;
    for (double window = getWindowByteCount();
        initialBytesPerSecond < bytesPerSecond
            && window < bytesPerSecond * roundTripSeconds
            && sentByteCount < byteCount;
        window *= 2) {
      sentByteCount += window;
      double probability = Math.clamp((byteCount / sentByteCount - 1) / WINDOW_TOLERANCE, 0, 1);
      waitSeconds += probability * (roundTripSeconds - window / bytesPerSecond);
    }
    return waitSeconds;
  }

  private double predictPacedRampUpSeconds(double byteCount) {
    double lostSeconds = 0;
    double remainingByteCount = byteCount - FIRST_FLIGHT_BYTE_COUNT;
    for (double rate = initialBytesPerSecond;
        rate < bytesPerSecond && remainingByteCount > 0;
        rate *= 2) {
      double sentByteCount = Math.min(remainingByteCount, rate * roundTripSeconds);
      lostSeconds += sentByteCount / rate - sentByteCount / bytesPerSecond;
      remainingByteCount -= sentByteCount;
    }
    return lostSeconds;
  }
}
