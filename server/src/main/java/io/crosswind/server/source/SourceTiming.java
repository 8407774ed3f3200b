package io.crosswind.server.source;

/**
 * How long a statement took.
 *
 * @param queueSeconds waiting for a slot and a connection
 * @param executionSeconds from sending the statement until the last row
 * @param networkSeconds the part of {@code executionSeconds} in which the server, by its own clock,
 *     did not have the statement or was blocked on the socket
 * @param storageSeconds the part of {@code executionSeconds} in I/O wait, estimated from samples
 * @param transfer that of a typical connection, if the statement has used several
 */
public record SourceTiming(
    double queueSeconds,
    double executionSeconds,
    double networkSeconds,
    double storageSeconds,
    Transfer transfer) {

  /**
   * What one connection has received, and its time from the request on, apart from the server's.
   */
  public record Transfer(long byteCount, double seconds) {
    static final Transfer UNKNOWN = new Transfer(0, 0);
  }

  public SourceTiming(
      double queueSeconds, double executionSeconds, double networkSeconds, double storageSeconds) {
    this(queueSeconds, executionSeconds, networkSeconds, storageSeconds, Transfer.UNKNOWN);
  }

  public SourceTiming withQueueSeconds(double newQueueSeconds) {
    return new SourceTiming(
        newQueueSeconds, executionSeconds, networkSeconds, storageSeconds, transfer);
  }

  public SourceTiming withTransfer(Transfer newTransfer) {
    return new SourceTiming(
        queueSeconds, executionSeconds, networkSeconds, storageSeconds, newTransfer);
  }
}
