package io.crosswind.server.source;

/**
 * The state of a server at its gateway.
 *
 * @param slotCount the current concurrency limit
 * @param replicaLagSeconds 0 for a primary
 */
public record ServerActivity(
    String server,
    String source,
    boolean isReachable,
    int slotCount,
    int runningCount,
    int queuedCount,
    double replicaLagSeconds,
    SaturatedTransfer saturatedTransfer) {}
