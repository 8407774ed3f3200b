/**
 * Parses and prints PostgreSQL's canonical SQL: the text that it deparses from an analyzed query.
 *
 * <p>Invariants: printing a parsed query preserves its meaning. Syntax that the optimizer does not
 * interpret is kept as text around its operands. Every FROM entry has an alias that is unique in
 * the whole statement, and every column reference is qualified by one. Trees are immutable.
 *
 * <p>Dependencies: {@code schema} and {@code error}. This package performs no I/O.
 */
package io.crosswind.planner.sql;
