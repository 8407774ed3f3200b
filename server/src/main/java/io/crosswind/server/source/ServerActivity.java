package io.crosswind.server.source;

import io.crosswind.planner.cost.DiskState;
import io.crosswind.server.scheduling.DrainRate;

/**
 * The state of a server at its gateway.
 *
 * @param slotCount the concurrency limit, with the connections that a burst would borrow
 * @param replicaLagSeconds an upper bound, infinite if unknown; 0 for a primary
 */
public record ServerActivity(
    String server,
    String source,
    boolean isReachable,
    int slotCount,
    int runningCount,
    int queuedCount,
    DrainRate drainRate,
    double replicaLagSeconds,
    SaturatedTransfer saturatedTransfer,
    DiskState disk,
    boolean hasSerialSnapshots) {}
