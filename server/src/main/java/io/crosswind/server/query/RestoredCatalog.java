package io.crosswind.server.query;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.TableName;
import java.util.List;

/**
 * A node's catalog, with an earlier mapping of each of {@code restoredTables}.
 *
 * @param baseVersion the {@code schemaVersion} of the node's catalog
 */
public record RestoredCatalog(long baseVersion, Catalog catalog, List<TableName> restoredTables) {}
