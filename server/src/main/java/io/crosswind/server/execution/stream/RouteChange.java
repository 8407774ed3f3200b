package io.crosswind.server.execution.stream;

import org.jspecify.annotations.Nullable;

/**
 * The first change of a stream's route.
 *
 * @param relay the node that the stream passes through from now on; null for the direct link
 * @param expectedNanos the shortest time in which the target has acknowledged a chunk, or 0
 * @param observedNanos the time that the oldest unacknowledged chunk had waited
 */
public record RouteChange(@Nullable String relay, long expectedNanos, long observedNanos) {}
