/**
 * What the nodes agree on: who is alive, which node is each server's gateway, and the query log.
 *
 * <p>Invariants: a saved query is synced on a majority of voters; its first final state is its only
 * one; an attempt that was superseded cannot write; gateway epochs only increase.
 *
 * <p>Thread safety: the public methods may be called from any thread.
 *
 * <p>Dependencies: {@code cluster.raft}, {@code concurrent}, {@code config}, {@code exchange},
 * {@code query} and the planner.
 */
package io.crosswind.server.cluster;
