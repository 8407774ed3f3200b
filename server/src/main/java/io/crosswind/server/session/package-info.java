/**
 * What a client's statements mean, independent of the protocol: parameters, transactions, prepared
 * statements, portals, temporary tables, views, and the checks that every query passes before it
 * runs.
 *
 * <p>Invariants: every query of every interface goes through {@link
 * io.crosswind.server.session.QueryDispatcher}, which checks grants and writes the audit log. A
 * transaction scopes parameters, cursors, temporary tables and changes of views; each query takes
 * its own snapshots.
 *
 * <p>Thread safety: a session is confined to its connection's thread, except for cancellation. The
 * dispatcher and the view catalog are thread-safe.
 *
 * <p>Dependencies: {@code analysis}, {@code batch}, {@code cluster}, {@code concurrent}, {@code
 * config}, {@code dependency}, {@code lexer}, {@code local}, {@code migration}, {@code postgres},
 * {@code query}, {@code security}, {@code telemetry} and the planner.
 */
package io.crosswind.server.session;
