package io.crosswind.server.postgres;

/**
 * A blocked read or write. Between two equal values, the connection has made no progress.
 *
 * @param transferredByteCount all bytes that the connection has sent and received
 * @param requestByteCount the bytes of the latest request that the socket has accepted, which may
 *     still be on the path
 */
public record SocketWait(boolean isRead, long transferredByteCount, long requestByteCount) {}
