/**
 * Executable plans: directed acyclic graphs of stages, as immutable and serializable values.
 *
 * <p>Invariants: a stage's ID is a hash of its site, its operation and the IDs of its inputs. A
 * stage runs at most once in an attempt, so every plan of that attempt which contains the ID reuses
 * the same rows, and a change to a stage changes the ID of each of its descendants. A plan uses one
 * site, and therefore one snapshot, for each source.
 *
 * <p>Dependencies: {@code algebra} and {@code schema}.
 */
package io.crosswind.planner.plan;
