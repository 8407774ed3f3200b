/**
 * Executes a client's statements, independent of the protocol: transactions, prepared statements,
 * portals, and the checks that every query passes before it runs.
 *
 * <p>Invariants: every query of every interface goes through {@link
 * io.crosswind.server.sql.session.QueryDispatcher}, which checks grants and writes the audit log. A
 * transaction scopes parameters, cursors, temporary tables and changes of views; each query takes
 * its own snapshots.
 *
 * <p>Thread safety: a session is confined to its connection's thread, except for cancellation. The
 * dispatcher is thread-safe.
 *
 * <p>Dependencies: {@code batch}, {@code cluster.view}, {@code concurrent}, {@code config}, {@code
 * lexer}, {@code local}, {@code local.process}, {@code local.querytree}, {@code local.schema},
 * {@code migration}, {@code postgres}, {@code query}, {@code security}, {@code sql.evaluation},
 * {@code sql.parameter}, {@code sql.parser}, {@code sql.systemcatalog}, {@code sql.temporary},
 * {@code sql.view}, {@code telemetry} and the planner.
 */
package io.crosswind.server.sql.session;
