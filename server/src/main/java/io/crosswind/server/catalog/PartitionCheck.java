package io.crosswind.server.catalog;

import io.crosswind.planner.error.QueryError;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of scanning a source for rows outside its declared partition values.
 *
 * @param violation null if there is no such row
 */
public record PartitionCheck(PartitionDeclaration declaration, @Nullable QueryError violation) {}
