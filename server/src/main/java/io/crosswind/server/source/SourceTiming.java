package io.crosswind.server.source;

/**
 * How long a statement took.
 *
 * @param queueSeconds waiting for a slot and a connection
 * @param executionSeconds from sending the statement until the last row
 * @param networkSeconds the part of {@code executionSeconds} in which the server, by its own clock,
 *     did not have the statement or was blocked on the socket
 * @param storageSeconds the part of {@code executionSeconds} in I/O wait, estimated from samples
 */
public record SourceTiming(
    double queueSeconds, double executionSeconds, double networkSeconds, double storageSeconds) {}
