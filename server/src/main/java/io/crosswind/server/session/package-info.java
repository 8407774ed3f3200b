/**
 * What a client's statements mean, independent of the protocol: parameters, transactions, prepared
 * statements, portals, and the checks that every query passes before it runs.
 *
 * <p>Invariants: every query of every interface goes through {@link
 * io.crosswind.server.session.QueryDispatcher}, which checks grants and writes the audit log. A
 * transaction scopes parameters and cursors only; each query takes its own snapshots.
 *
 * <p>Thread safety: a session is confined to its connection's thread, except for cancellation. The
 * dispatcher is thread-safe.
 *
 * <p>Dependencies: {@code lexer}, {@code query}, {@code local}, {@code security} and {@code
 * telemetry}.
 */
package io.crosswind.server.session;
