/**
 * Rewrites a query into an equivalent one that needs fewer rows or columns.
 *
 * <p>Invariant: a rewrite keeps the rows of the query, whatever the statistics say.
 *
 * <p>Dependencies: {@code context}.
 */
package io.crosswind.planner.optimizer.rewrite;
