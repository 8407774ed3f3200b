package io.crosswind.server.execution.stream;

import org.jspecify.annotations.Nullable;

/**
 * The first change of a stream's route that resent a chunk, or else the first of any kind.
 *
 * @param relay the node that the stream passes through from now on; null for the direct link
 * @param expectedNanos the round trip of the stream's first route
 * @param observedNanos the time that the oldest unacknowledged chunk had waited
 * @param isResend whether a chunk was sent again because its route was silent or too slow
 */
public record RouteChange(
    @Nullable String relay, long expectedNanos, long observedNanos, boolean isResend) {}
