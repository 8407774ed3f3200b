/**
 * Prints the algebra as SQL, and decides which of it means the same at a source.
 *
 * <p>Invariants: the text depends on the shape of a relation and not on its variables' IDs. Names
 * and values are always quoted. Printed SQL is never parsed again.
 *
 * <p>Thread safety: a {@link io.crosswind.planner.dialect.Dialect} serves one query, and is
 * thread-safe.
 */
package io.crosswind.planner.dialect;
