/**
 * Estimates the rows of a relation, and the pages and CPU time that PostgreSQL needs for it, from
 * the sources' statistics.
 *
 * <p>Invariant: estimates choose plans and never decide answers.
 */
package io.crosswind.planner.cardinality;
