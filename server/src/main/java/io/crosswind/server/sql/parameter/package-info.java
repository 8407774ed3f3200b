/**
 * A session's parameters: their values, and how queries read them.
 *
 * <p>Thread safety: all classes are immutable.
 *
 * <p>Dependencies: {@code analysis}, {@code lexer}, {@code query}, {@code security} and the
 * planner.
 */
package io.crosswind.server.sql.parameter;
