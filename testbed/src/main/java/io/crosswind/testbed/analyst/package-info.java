/**
 * The seeded generator of analysts' queries, and the three schemas that it runs on.
 *
 * <p>A query combines an {@code Anchor} (which rows it starts from), a {@code JoinPath} (which
 * tables it reaches) and a form (how SQL expresses it). The forms know no schema and no optimizer.
 *
 * <p>Invariants: every query has one correct answer. A larger scale adds older history and more
 * master data, and keeps the keys and times of the newer rows, so a query that is generated for one
 * scale selects about as many rows at any larger scale.
 *
 * <p>Thread safety: all types but {@code QueryDraft} are immutable.
 *
 * <p>Dependencies: {@code workload}. This package performs no I/O.
 */
package io.crosswind.testbed.analyst;
