/**
 * The queue in front of a PostgreSQL server: a source, or a node's private one.
 *
 * <p>Invariants: no user, and no set of long statements, can keep another user's statement or a
 * much shorter one waiting for as long as it runs.
 *
 * <p>Thread safety: every public method may be called from any thread.
 *
 * <p>Dependencies: the planner. This package performs no I/O.
 */
package io.crosswind.server.scheduling;
