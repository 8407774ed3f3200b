/**
 * Assigns each server's gateway, on the leader.
 *
 * <p>Invariants: gateway epochs only increase.
 *
 * <p>Thread safety: the assigner is used by one thread.
 *
 * <p>Dependencies: {@code cluster.membership}, {@code cluster.querylog} and {@code config}.
 */
package io.crosswind.server.cluster.gateway;
