/**
 * MySQL and MariaDB sources, through MariaDB Connector/J. See journal/source-mysql.md.
 *
 * <p>Invariants: a snapshot is one read-only transaction on one connection. It locks every table
 * that its query may read before it reads any, and each statement's tables have the definitions
 * that the plan assumes. A value is exactly that of the mapped type, or an error. Each connection
 * holds one of the source's named locks, so all gateways together stay within the budget.
 *
 * <p>Thread safety: a session is thread-safe. A connection has one user at a time, but any thread
 * may close it. No monitor is held during network I/O.
 *
 * <p>Dependencies: {@code batch}, {@code concurrent}, {@code config}, {@code query}, {@code
 * scheduling}, {@code source}, {@code value} and the planner.
 */
package io.crosswind.server.source.mysql;
