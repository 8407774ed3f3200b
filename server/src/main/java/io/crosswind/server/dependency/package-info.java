/**
 * Records what the names of types, collations, enum labels and attributes meant when a saved view
 * or temporary table was defined, and detects that one now means something else. Both are stored as
 * text, which PostgreSQL parses again under each later catalog. See
 * journal/clients-dependencies.md.
 *
 * <p>Invariant: a difference that could change a value is an error with SQLSTATE 55000.
 *
 * <p>Thread safety: no class has mutable state.
 *
 * <p>Dependencies: {@code lexer}, {@code postgres}, {@code query} and the planner.
 */
package io.crosswind.server.dependency;
