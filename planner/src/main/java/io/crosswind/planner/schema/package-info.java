/**
 * The logical schema, the source tables behind it and their statistics, as immutable values.
 *
 * <p>Invariant: statistics and indexes choose plans and never decide answers.
 */
package io.crosswind.planner.schema;
