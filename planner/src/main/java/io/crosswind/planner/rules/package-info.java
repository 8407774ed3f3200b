/**
 * The logical rules, which bring a query's algebra into the form that physical planning expects.
 *
 * <p>Invariants: a rule is a pure function that keeps the output variables and the rows of the
 * relation that it is given. It repeats no volatile expression. An expression that can fail moves
 * only where PostgreSQL's own planner could evaluate it. The result of each rule grows at most
 * linearly with its input.
 *
 * <p>Thread safety: no class has shared state. An interrupt of the thread cancels the rules.
 */
package io.crosswind.planner.rules;
