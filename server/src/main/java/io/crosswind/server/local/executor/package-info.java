/**
 * Loads a stage's inputs into the private PostgreSQL and runs its statement.
 *
 * <p>Thread safety: a statement is confined to the thread that holds its connection.
 *
 * <p>Dependencies: {@code batch}, {@code concurrent}, {@code local.process}, {@code postgres} and
 * the planner.
 */
package io.crosswind.server.local.executor;
