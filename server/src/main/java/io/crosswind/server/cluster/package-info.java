/**
 * Creates and runs a node's membership, voter, query log and gateway assignment.
 *
 * <p>Thread safety: the public methods may be called from any thread.
 *
 * <p>Dependencies: {@code cluster.election}, {@code cluster.gateway}, {@code cluster.membership},
 * {@code cluster.querylog}, {@code cluster.raft}, {@code cluster.view}, {@code concurrent}, {@code
 * config}, {@code exchange} and the planner.
 */
package io.crosswind.server.cluster;
