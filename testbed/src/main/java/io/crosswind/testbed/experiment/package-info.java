/**
 * Measures the cost model, replica choice and admission control of a running cluster against known
 * conditions, through its public interfaces. Each experiment prints its own results.
 *
 * <p>Dependencies: {@code benchmark}, {@code client}, {@code deployment}, {@code fleet}, {@code
 * wan} and {@code workload}.
 */
package io.crosswind.testbed.experiment;
