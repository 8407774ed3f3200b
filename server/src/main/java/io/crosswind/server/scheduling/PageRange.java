package io.crosswind.server.scheduling;

import io.crosswind.planner.schema.TableName;

/**
 * Adjacent pages of a heap.
 *
 * @param isLast whether it also includes every later page, of which there may be any number
 */
public record PageRange(TableName table, long firstPage, long pageCount, boolean isLast) {}
