/**
 * Estimates the rows and the work of a fragment under the key filters that a plan applies, from
 * statistics and from what the running query has shown.
 *
 * <p>Dependencies: {@code context}, {@code rewrite}, {@code fragment} and {@code cost}.
 */
package io.crosswind.planner.optimizer.step;
