/**
 * Temporary tables. Each exists only in its session's memory, and a write computes its next version
 * in the private PostgreSQL.
 *
 * <p>Thread safety: table versions are immutable. The other classes are confined to their session's
 * thread.
 *
 * <p>Dependencies: {@code batch}, {@code concurrent}, {@code dependency}, {@code lexer}, {@code
 * local}, {@code local.process}, {@code local.querytree}, {@code local.schema}, {@code postgres},
 * {@code query}, {@code sql.evaluation}, {@code sql.parameter}, {@code sql.parser} and the planner.
 */
package io.crosswind.server.sql.temporary;
