package io.crosswind.planner.optimizer.context;

import io.crosswind.planner.sql.Expression;

/**
 * The run-time keys of a {@link KeyFilter}: the values of {@code expression} over the fragment that
 * holds its one FROM entry. The filter is {@code operand symbol ANY (keys)}.
 *
 * @param type the element type of the key array
 * @param keepsNulls whether the filter also passes a NULL operand, and every row if a key is NULL,
 *     which NOT IN needs
 */
public record KeySource(Expression expression, String symbol, String type, boolean keepsNulls) {}
