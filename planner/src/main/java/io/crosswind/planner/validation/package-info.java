/**
 * Checks the structure of plans in tests, so that a wrong rewrite fails under its own name.
 *
 * <p>Thread safety: no class has shared state. Dependencies: {@code algebra}.
 */
package io.crosswind.planner.validation;
