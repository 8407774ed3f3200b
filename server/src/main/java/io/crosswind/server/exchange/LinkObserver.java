package io.crosswind.server.exchange;

/** Receives raw measurements of direct links, on the event loop. Methods must not block. */
public interface LinkObserver {
  /** Reports a heartbeat's round trip, queueing and retransmission included. */
  default void recordRoundTrip(String node, long rttNanos) {}

  /** Reports that a bulk message other than a probe is sent to {@code node}. */
  default void recordDataSend(String node) {}

  /**
   * Reports the delivery of a probe, or of a bulk message of at least 4 KiB.
   *
   * @param unackedByteCount the bytes to {@code node} that still await an acknowledgement
   * @param elapsedNanos from sending it until the acknowledgement arrived
   */
  default void recordDelivery(
      String node, long wireByteCount, long unackedByteCount, long elapsedNanos) {}
}
