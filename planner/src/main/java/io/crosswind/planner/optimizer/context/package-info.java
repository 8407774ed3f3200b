/**
 * What every planning step shares: the request, the enabled rewrites, the types of expressions, and
 * the rules for which SQL means the same at a source.
 *
 * <p>Dependencies: {@code sql}, {@code schema} and {@code plan}.
 */
package io.crosswind.planner.optimizer.context;
