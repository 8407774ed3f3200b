package io.crosswind.server.source;

import io.crosswind.planner.schema.TableVersion;

/**
 * A partition that a statement reads, as of its snapshot.
 *
 * @param pageCount its size, or 0 if the statement reads it through an index
 */
public record ScannedPartition(TableVersion table, long pageCount) {}
