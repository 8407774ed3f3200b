/**
 * Compares Crosswind with one PostgreSQL on seeded random schemas, data, placements and queries,
 * under many plans, and shrinks each query that differs.
 *
 * <p>Invariant: a generated query has exactly one correct answer. Where SQL may return any of
 * several equal values, such as 1.0 and 1.00, the query normalizes the value; a LIMIT follows a
 * total order; floating-point data sums exactly; and no expression can fail at run time.
 *
 * <p>Thread safety: a generator or session belongs to one thread.
 *
 * <p>Dependencies: {@code client}, {@code fleet}, {@code deployment} and {@code workload}.
 */
package io.crosswind.testbed.differential;
