/**
 * What each node knows from gossip: which nodes are alive, and which is each server's gateway.
 *
 * <p>Thread safety: {@code Membership} may be called from any thread.
 *
 * <p>Dependencies: {@code cluster.raft}, {@code cluster.view}, {@code concurrent}, {@code config},
 * {@code exchange} and the planner.
 */
package io.crosswind.server.cluster.membership;
