/**
 * The text of EXPLAIN: the stages, and what made a query slow.
 *
 * <p>Invariants: nothing that depends on rows hidden by a policy or a granted view is printed.
 *
 * <p>Thread safety: no class has state.
 *
 * <p>Dependencies: {@code query} and the planner.
 */
package io.crosswind.server.execution.explain;
