/**
 * Turns canonical SQL into the stage graph with the lowest predicted cost.
 *
 * <p>The steps, with the class that starts each:
 *
 * <ol>
 *   <li>{@code QueryPlanner} normalizes the query once, and adds a {@code KeyFilter} wherever a
 *       semi-join reduction is possible.
 *   <li>{@code Decomposer} splits it into <i>fragments</i>: uncorrelated queries that sources or a
 *       node compute. A query has several decompositions.
 *   <li>{@code ReductionSearch} chooses the key filters to apply. A <i>step</i> is a fragment with
 *       its filters, sites and estimates.
 *   <li>{@code PlanEmitter} turns each step into stages: one for each partition, chunk or operator.
 * </ol>
 *
 * <p>Invariant: every candidate returns the rows of the fallback plan. Statistics and indexes only
 * choose among candidates.
 *
 * <p>Thread safety: a {@code PlanSpace} serializes its searches.
 *
 * <p>Each subpackage uses only those before it: {@code context}, {@code rewrite}, {@code fragment},
 * {@code step}, {@code emission}. This package holds the search.
 *
 * <p>Dependencies: {@code sql}, {@code schema}, {@code plan} and {@code cost}. No I/O.
 */
package io.crosswind.planner.optimizer;
