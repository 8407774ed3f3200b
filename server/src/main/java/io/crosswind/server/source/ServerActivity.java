package io.crosswind.server.source;

import io.crosswind.planner.cost.DiskState;

/**
 * The state of a server at its gateway.
 *
 * @param slotCount the current concurrency limit
 * @param drainSlowdown the measured seconds per idle second of queued work, or 0 if unknown
 * @param replicaLagSeconds an upper bound, infinite if unknown; 0 for a primary
 */
public record ServerActivity(
    String server,
    String source,
    boolean isReachable,
    int slotCount,
    int runningCount,
    int queuedCount,
    double drainSlowdown,
    double replicaLagSeconds,
    SaturatedTransfer saturatedTransfer,
    DiskState disk) {}
