/**
 * Messages and calls between nodes, over warm TCP connections on {@code cluster_port}.
 *
 * <p>Invariants: a control message never waits behind bulk data; every queue is bounded; a message
 * is delivered at most once, or dropped.
 *
 * <p>Thread safety: the public methods may be called from any thread.
 *
 * <p>Dependencies: {@code config} and the planner's errors.
 */
package io.crosswind.server.exchange;
