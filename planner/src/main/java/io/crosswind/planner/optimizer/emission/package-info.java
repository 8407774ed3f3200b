/**
 * Turns the steps of a chosen plan into stages: SQL for sources and for the private PostgreSQL, and
 * Java operators.
 *
 * <p>Dependencies: {@code context}, {@code rewrite}, {@code fragment} and {@code step}.
 */
package io.crosswind.planner.optimizer.emission;
