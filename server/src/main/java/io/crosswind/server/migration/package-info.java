/**
 * Supplies what earlier releases did not store: a saved view's inputs and dependencies, and the
 * grants that a result used.
 *
 * <p>Three readers of earlier formats cannot be here, because this package depends on theirs:
 * {@code exchange.PositionalReader}, {@code cluster.DeliveryMigration} and {@code
 * local.MultirangeNames}.
 *
 * <p>Invariant: a migration adds what is missing, and never overwrites a stored value.
 *
 * <p>Thread safety: public classes are thread-safe.
 *
 * <p>Dependencies: {@code cluster.view}, {@code dependency}, {@code local}, {@code query}, {@code
 * security} and the planner.
 */
package io.crosswind.server.migration;
