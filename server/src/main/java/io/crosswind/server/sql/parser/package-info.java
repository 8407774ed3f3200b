/**
 * Splits a client's SQL text into statements and recognizes their kinds. Only the private
 * PostgreSQL parses the text of a query.
 *
 * <p>Thread safety: statements are immutable; a parser is confined to one thread.
 *
 * <p>Dependencies: {@code lexer}, {@code query}, {@code sql.parameter}, {@code sql.systemcatalog}
 * and the planner.
 */
package io.crosswind.server.sql.parser;
