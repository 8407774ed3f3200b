package io.crosswind.planner.cost;

/**
 * The estimate that is frozen when a query is acknowledged, from its arrival to its last row.
 *
 * @param elapsedSeconds the part that had already passed: analysis and planning
 * @param modelSeconds the remainder that the models predicted, before calibration
 * @param concurrencyLevel 0 if few other queries had just started, and higher within a burst
 */
public record QueryEstimate(
    double seconds,
    double p90Seconds,
    double elapsedSeconds,
    double modelSeconds,
    int concurrencyLevel) {}
