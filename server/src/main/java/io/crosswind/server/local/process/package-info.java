/**
 * One run of the private PostgreSQL: its process, logins, connection pools and memory budget.
 *
 * <p>Thread safety: the server and its pools are thread-safe. A connection has one borrower at a
 * time.
 *
 * <p>Dependencies: {@code concurrent}, {@code postgres} and the planner.
 */
package io.crosswind.server.local.process;
