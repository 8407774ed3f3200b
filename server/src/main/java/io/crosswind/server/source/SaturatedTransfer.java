package io.crosswind.server.source;

/**
 * What a session has received while its server was blocked on the network, in total. The increase
 * of {@code byteCount} divided by that of {@code seconds} is the path's available bandwidth.
 */
public record SaturatedTransfer(long byteCount, double seconds) {
  public static final SaturatedTransfer NONE = new SaturatedTransfer(0, 0);
}
