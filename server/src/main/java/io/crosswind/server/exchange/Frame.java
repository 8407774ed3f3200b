package io.crosswind.server.exchange;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unit of transmission on one connection. */
sealed interface Frame {
  /**
   * The first frame in each direction.
   *
   * @param incarnation changes at each process start
   * @param address the sender's host and cluster port according to its own configuration
   */
  record Hello(
      int protocolVersion,
      String node,
      long incarnation,
      int connectionIndex,
      @Nullable String address)
      implements Frame {}

  /**
   * Proves liveness and measures the round trip without a reply of its own.
   *
   * @param sendMicros the sender's clock
   * @param echoMicros the last {@code sendMicros} received plus the time that it was held, or 0
   * @param unheardNodes the nodes that the sender does not hear on a direct link
   * @param isLossy whether the sender has recently retransmitted on this link
   * @param silentNodes the nodes whose last heartbeat to the sender is overdue
   * @param intervalMillis the longest time until the sender's next heartbeat
   */
  record Heartbeat(
      long sendMicros,
      long echoMicros,
      List<String> unheardNodes,
      boolean isLossy,
      List<String> silentNodes,
      long intervalMillis,
      FailureDetector.Report detectorReport)
      implements Frame {}

  /** A whole envelope. A nonzero {@code copyId} is shared with a copy on another connection. */
  record Whole(long copyId, long ackId, byte[] envelope) implements Frame {}

  /** Part of an envelope. The parts may arrive on different connections, in any order. */
  record Fragment(long ackId, int totalByteCount, int offset, byte[] bytes) implements Frame {}

  /** Confirms that the envelope with this nonzero {@code ackId} arrived. */
  record Ack(long ackId) implements Frame {
    /** Confirms only that a part of a frame arrived. */
    static final Ack PROGRESS = new Ack(0);
  }

  /** Random bytes that the receiver discards. */
  record Padding(byte[] bytes) implements Frame {}
}
