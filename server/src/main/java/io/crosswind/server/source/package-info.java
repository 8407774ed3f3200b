/**
 * The gateway: all work for the source servers that this node owns, with their slots and snapshots.
 * What is specific to one database product is behind {@link
 * io.crosswind.server.source.SourceDriver}.
 *
 * <p>Invariants: a lease reads one snapshot, taken after it was opened, or fails. A slot is held
 * only while a statement runs, and a snapshot holds no slot, so queries cannot deadlock.
 *
 * <p>Thread safety: every public method may be called from any thread.
 *
 * <p>Dependencies: {@code batch}, {@code cluster.membership}, {@code concurrent}, {@code config},
 * {@code exchange}, {@code query}, {@code scheduling} and the planner.
 */
package io.crosswind.server.source;
