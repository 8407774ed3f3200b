/**
 * Late binding: moves a query that is still queued at one copy of a source to a copy that would
 * start it sooner, so that the copies share one queue without relying on any prediction of load.
 *
 * <p>Invariants: only a lease that has no snapshot is offered to another server, and it starts no
 * statement while the offer is open. The move itself is a plan switch by the query's coordinator.
 * An offer that is lost or declined expires, and the lease resumes at its old queue position.
 *
 * <p>Thread safety: every public method may be called from any thread.
 *
 * <p>Dependencies: {@code concurrent}, {@code config}, {@code exchange}, {@code scheduling}, {@code
 * source}, {@code telemetry} and the planner.
 */
package io.crosswind.server.balancing;
