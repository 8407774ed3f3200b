package io.crosswind.server.local.executor;

/** How long a stage waited for a slot, and how long it took to load its inputs and run. */
public record LocalTiming(double queueSeconds, double executionSeconds) {}
