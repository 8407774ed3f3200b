/**
 * Obtains a statement's tree from PostgreSQL's parse analysis, converts its literals, and finds the
 * constructs that must be refused.
 *
 * <p>Thread safety: an object that holds a connection is confined to that connection's borrower.
 *
 * <p>Dependencies: {@code analysis}, {@code concurrent}, {@code lexer}, {@code local.process},
 * {@code postgres} and the planner.
 */
package io.crosswind.server.local.querytree;
