/**
 * Installs the logical schema in the private PostgreSQL, and analyzes queries and views against it.
 *
 * <p>Thread safety: {@code LocalDatabase} serializes schema changes. Analyses run concurrently.
 *
 * <p>Dependencies: {@code analysis}, {@code concurrent}, {@code dependency}, {@code lexer}, {@code
 * local.process}, {@code local.querytree}, {@code postgres}, {@code query} and the planner.
 */
package io.crosswind.server.local.schema;
