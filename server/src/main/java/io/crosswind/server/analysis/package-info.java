/**
 * Translates PostgreSQL's analyzed tree of a SELECT ({@code pg_node_tree}, versions 15 to 18) to
 * the planner's algebra.
 *
 * <p>Invariants: every table and function that the algebra uses passes through this translation, so
 * the checks here cover what runs. Among the operands of one operation, at most one collation is
 * not the default, and the operation uses that one. An unknown node is an error.
 *
 * <p>Thread safety: {@link io.crosswind.server.analysis.SystemCatalog} is thread-safe. Everything
 * else belongs to one translation.
 *
 * <p>Dependencies: {@code postgres} and the planner.
 */
package io.crosswind.server.analysis;
