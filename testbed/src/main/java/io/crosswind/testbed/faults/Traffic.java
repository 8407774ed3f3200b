package io.crosswind.testbed.faults;

/**
 * What the clients of a run send.
 *
 * @param burstSize the number of queries that arrive at once just before each fault of a node
 * @param sendsAllRequests whether clients also cancel queries, set timeouts, list queries and
 *     replace a saved view
 */
record Traffic(
    double queriesPerSecond, int burstSize, boolean usesRandomPlans, boolean sendsAllRequests) {}
