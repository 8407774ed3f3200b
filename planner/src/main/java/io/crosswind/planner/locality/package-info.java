/**
 * Decides which subtrees the sources can evaluate on their own rows, and reshapes a query so that
 * those subtrees are as large as possible.
 *
 * <p>Invariant: rows are co-located only if a join equates partition columns whose values are
 * proven to be at one source each. Statistics never decide that.
 */
package io.crosswind.planner.locality;
