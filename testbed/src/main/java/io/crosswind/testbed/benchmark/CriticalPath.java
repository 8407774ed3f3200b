package io.crosswind.testbed.benchmark;

/**
 * A query's time, divided among the resources on the chain of stages that ended last.
 *
 * @param propagationMillis the undisturbed one-way delays of the chain's links
 * @param transferMillis the rest of the time on those links: added delay, bandwidth, loss recovery
 * @param sourceMillis queue and execution at source servers
 * @param nodeMillis planning, node stages and the delivery of the result
 */
record CriticalPath(
    double propagationMillis, double transferMillis, double sourceMillis, double nodeMillis) {}
