/**
 * The states of aggregate functions, for many groups at once.
 *
 * <p>Invariants: sums of integers, decimals and intervals are exact. A float sum depends on the
 * order of its rows, as it does in PostgreSQL.
 *
 * <p>Thread safety: one thread changes an accumulator; several may then merge from it.
 */
package io.crosswind.server.engine.aggregate;
