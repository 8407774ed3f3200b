package io.crosswind.server.source;

import io.crosswind.planner.schema.TableVersion;
import java.util.List;

/**
 * What a snapshot's catalog must contain for a query to skip the partition {@code table}.
 *
 * @param dependencyHash the {@link TableInspector#readDependencyHash} of {@code columnNames}; if it
 *     is 0, the table's whole definition must match
 */
public record PartitionProof(TableVersion table, List<String> columnNames, long dependencyHash) {}
