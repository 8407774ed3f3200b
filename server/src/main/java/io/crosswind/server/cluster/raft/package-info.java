/**
 * Apache Ratis, with the exchange as its transport, replicating an opaque state machine.
 *
 * <p>Invariants: a follower acknowledges only synced entries; no vote is requested or granted for a
 * log that is shorter than an index known to be committed.
 *
 * <p>Thread safety: {@link io.crosswind.server.cluster.raft.RaftVoter} is thread-safe.
 *
 * <p>Dependencies: {@code concurrent}, {@code exchange} and the planner's errors.
 */
package io.crosswind.server.cluster.raft;
