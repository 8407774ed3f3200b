/**
 * A typed relational algebra, as immutable values. It is the input of the logical rules and, with
 * {@link io.crosswind.planner.algebra.Relation.Input} leaves, the operation of a stage.
 *
 * <p>Invariants: each variable is defined by one operator of a query, and keeps its ID in the
 * operators that pass it on. A variable that an operator uses and that its inputs do not supply is
 * free: an enclosing join's left input or an enclosing subquery's operator supplies it. Rows are
 * unordered, except above a {@code Sort}, through {@code Filter}, {@code Project} and {@code
 * Limit}.
 */
package io.crosswind.planner.algebra;
