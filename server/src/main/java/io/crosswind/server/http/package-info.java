/**
 * The HTTP API, the metrics endpoint and the web console.
 *
 * <p>Invariants: every request but the health check is authenticated like a SQL login. A request
 * that a browser sends on behalf of another site is refused. Another user's query looks like one
 * that does not exist.
 *
 * <p>Thread safety: each request runs on its own virtual thread; the handlers hold no state.
 *
 * <p>Dependencies: {@code batch}, {@code concurrent}, {@code config}, {@code query}, {@code
 * results}, {@code security}, {@code sql.session}, {@code sql.systemcatalog}, {@code telemetry} and
 * the planner.
 */
package io.crosswind.server.http;
