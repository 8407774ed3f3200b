/**
 * Turns measurements into the load and link states that predictions use, decides when to probe, and
 * decides what to report to other nodes.
 *
 * <p>Invariants: load is estimated only from the server's clock, and links only from round trips
 * and acknowledgements, so that neither moves when only the other changes. Each value has a
 * variance that grows with its age.
 *
 * <p>Thread safety: no class here is thread-safe. Times are seconds on the caller's monotonic
 * clock.
 *
 * <p>Dependencies: {@code cost}, {@code plan} and {@code schema}. This package performs no I/O.
 */
package io.crosswind.planner.estimation;
