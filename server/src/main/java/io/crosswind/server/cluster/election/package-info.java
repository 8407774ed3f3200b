/**
 * Runs this node's Raft voter, and decides when it may campaign and vote.
 *
 * <p>Thread safety: Raft's threads call the election policy concurrently.
 *
 * <p>Dependencies: {@code cluster.membership}, {@code cluster.raft} and {@code config}.
 */
package io.crosswind.server.cluster.election;
