/**
 * Feeds the work, load and link models from probes, transfers and stages, and shares them between
 * nodes.
 *
 * <p>Invariants: a server's load is estimated only by its gateway, and a link only by its sender.
 * Probes and reports stay within a budget. Losing any of this state costs time, never an answer.
 *
 * <p>Thread safety: all public methods may be called from any thread, and none blocks on I/O.
 *
 * <p>Dependencies: {@code cluster.membership}, {@code concurrent}, {@code config}, {@code
 * exchange}, {@code scheduling}, {@code source} and the planner.
 */
package io.crosswind.server.telemetry;
