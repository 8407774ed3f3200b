/**
 * Decides when a running query is planned again, and whether it switches.
 *
 * <p>Invariant: a candidate replaces the current plan only if its predicted gain exceeds the cost
 * of switching plus an uncertainty that grows with each switch, or if it has won a race.
 *
 * <p>Thread safety: each query's state is confined to its coordinator thread.
 *
 * <p>Dependencies: {@code cost}, {@code plan} and {@code search}. This package performs no I/O.
 */
package io.crosswind.planner.adaptive;
