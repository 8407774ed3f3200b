package io.crosswind.server.query;

/**
 * A call of {@code pg_terminate_backend} if {@code isTermination}, or of {@code pg_cancel_backend}.
 */
public record SessionSignal(int processId, boolean isTermination) {}
