/**
 * Splits a client's SQL text into tokens, without interpreting it.
 *
 * <p>Thread safety: a lexer is confined to one thread. Tokens, fragments and shapes are immutable.
 *
 * <p>Dependencies: the planner's errors.
 */
package io.crosswind.server.lexer;
