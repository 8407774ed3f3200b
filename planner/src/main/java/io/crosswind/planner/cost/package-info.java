/**
 * Predicts how long a plan takes now, from three separate models: work, load and link.
 *
 * <p>Dependencies: {@code plan}, {@code schema} and {@code sql}. This package performs no I/O.
 */
package io.crosswind.planner.cost;
