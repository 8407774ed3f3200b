/**
 * Stored results of HTTP queries: versioned files of pages, copied to a second node.
 *
 * <p>Invariants: a committed result is immutable and belongs to one attempt; it is synced on two
 * nodes unless the cluster has one.
 *
 * <p>Thread safety: a writer is used by one thread; everything else is thread-safe.
 *
 * <p>Dependencies: {@code batch}, {@code cluster.membership}, {@code cluster.querylog}, {@code
 * concurrent}, {@code config}, {@code exchange}, {@code query} and the planner.
 */
package io.crosswind.server.results;
