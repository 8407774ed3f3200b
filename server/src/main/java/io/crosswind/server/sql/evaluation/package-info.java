/**
 * Evaluates in the private PostgreSQL what needs no source, and streams a query's rows.
 *
 * <p>Thread safety: the evaluator is thread-safe. One thread at a time reads a row stream.
 *
 * <p>Dependencies: {@code batch}, {@code concurrent}, {@code local}, {@code local.process}, {@code
 * postgres}, {@code query}, {@code sql.parameter}, {@code sql.systemcatalog} and the planner.
 */
package io.crosswind.server.sql.evaluation;
