/**
 * The replicated state, the commands that change it, and the takeover of failed nodes' queries.
 *
 * <p>Invariants: a saved query is synced on a majority of voters; its first final state is its only
 * one; an attempt that was superseded cannot write.
 *
 * <p>Thread safety: {@code QueryLog} may be called from any thread.
 *
 * <p>Dependencies: {@code cluster.membership}, {@code cluster.raft}, {@code cluster.view}, {@code
 * concurrent}, {@code config}, {@code exchange}, {@code query} and the planner.
 */
package io.crosswind.server.cluster.querylog;
