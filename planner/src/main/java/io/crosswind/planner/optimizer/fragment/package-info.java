/**
 * Splits a query into fragments: uncorrelated queries that sources or a node compute.
 *
 * <p>Dependencies: {@code context} and {@code rewrite}.
 */
package io.crosswind.planner.optimizer.fragment;
