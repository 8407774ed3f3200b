/**
 * Row filters and masks: each scan of a table with policies becomes a subquery in the algebra.
 *
 * <p>Invariants: the algebra that is planned, shared and run holds the policies. A policy that
 * cannot be applied fails the query.
 *
 * <p>Thread safety: all classes are immutable.
 *
 * <p>Dependencies: {@code config}, {@code query}, {@code security} and the planner.
 */
package io.crosswind.server.sql.policy;
