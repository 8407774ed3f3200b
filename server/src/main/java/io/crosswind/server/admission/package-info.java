/**
 * Refuses a query before it is acknowledged if a site or link that it needs is overloaded, starts
 * the admitted ones in order as nodes and links have capacity, and charges their work so that later
 * plans see it.
 *
 * <p>Lock order: a {@code Reservation}, then the {@code QueryQueue}, which calls nothing outside.
 *
 * <p>Thread safety: all public methods may be called from any thread, and none blocks on I/O.
 *
 * <p>Dependencies: {@code config}, {@code telemetry} and the planner.
 */
package io.crosswind.server.admission;
