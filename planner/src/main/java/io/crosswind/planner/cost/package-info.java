/**
 * Predicts how long a plan takes now, from three separate models: work, load and link.
 *
 * <p>Dependencies: {@code plan} and {@code schema}. This package performs no I/O.
 */
package io.crosswind.planner.cost;
