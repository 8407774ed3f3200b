package io.crosswind.server.source;

/**
 * How long a statement took.
 *
 * @param queueSeconds waiting for a slot and a connection
 * @param executionSeconds from sending the statement until the last row
 * @param networkSeconds the part of {@code executionSeconds} in which the server, by its own clock,
 *     did not have the statement or was blocked on the socket
 */
public record SourceTiming(double queueSeconds, double executionSeconds, double networkSeconds) {}
