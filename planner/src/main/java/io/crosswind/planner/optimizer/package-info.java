/**
 * Turns canonical SQL into the stage graph with the lowest predicted cost.
 *
 * <p>Invariant: every candidate returns the rows of the fallback plan.
 *
 * <p>Dependencies: {@code sql}, {@code schema}, {@code plan} and {@code cost}. No I/O.
 */
package io.crosswind.planner.optimizer;
