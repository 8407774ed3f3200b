/**
 * Refuses a query before it is acknowledged if a site or link that it needs is overloaded, and
 * charges the work of admitted queries so that later plans see it.
 *
 * <p>Thread safety: all public methods may be called from any thread, and none blocks on I/O.
 *
 * <p>Dependencies: {@code config}, {@code telemetry} and the planner.
 */
package io.crosswind.server.admission;
