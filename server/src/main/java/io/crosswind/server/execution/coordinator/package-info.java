/**
 * Takes a query from planning to its last row: admits and saves it, dispatches its stages, watches
 * their progress, switches plans and recovers from failures.
 *
 * <p>Terms: an <em>attempt</em> is one node's ownership of a query in the log. An
 * <em>execution</em> is one set of snapshots and stages within an attempt. A plan switch or a retry
 * of one site stays in the execution; a schema change or a lost result starts a new one. A
 * <em>group</em> is the attempts of equal queries that share one execution.
 *
 * <p>Invariants: a group accepts no member after its execution has started. A result comes from one
 * plan of one execution. Once its first row has been returned, that plan is final and the loss of
 * anything that it still needs is an error.
 *
 * <p>Thread safety: each execution has one thread that applies reports, and its state is guarded by
 * the {@code Execution}'s monitor. That thread searches for a retry's plan without the monitor.
 */
package io.crosswind.server.execution.coordinator;
