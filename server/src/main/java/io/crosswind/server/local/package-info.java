/**
 * The node's private PostgreSQL, which defines what SQL means: it resolves names and types, answers
 * catalog queries and evaluates the SQL that is left after pushdown. This package is its entry
 * point, and restarts it after a failure.
 *
 * <p>Invariants: the database is disposable and stores no source data. Its tables are empty and are
 * never read as data. Analysts' SQL runs under an unprivileged login.
 *
 * <p>Thread safety: public classes are thread-safe.
 *
 * <p>Dependencies: {@code analysis}, {@code batch}, {@code concurrent}, {@code lexer}, {@code
 * local.executor}, {@code local.process}, {@code local.querytree}, {@code local.schema}, {@code
 * postgres}, {@code query} and the planner.
 */
package io.crosswind.server.local;
