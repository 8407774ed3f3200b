/**
 * Evaluates scalars over batches, one column at a time.
 *
 * <p>Invariants: results and errors are PostgreSQL's for every scalar that {@code JavaSupport}
 * accepts. An operand is evaluated only for the rows for which PostgreSQL would evaluate it.
 *
 * <p>Thread safety: a compiled expression may be evaluated by several threads at once.
 */
package io.crosswind.server.engine.expression;
