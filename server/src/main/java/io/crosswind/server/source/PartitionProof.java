package io.crosswind.server.source;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import java.util.List;

/**
 * What a snapshot's catalog must contain for a query to skip the partition {@code table}.
 *
 * @param dependencyHash the {@link TableInspector#readDependencyHash} of {@code columnNames}; if it
 *     is 0, the table's whole definition must match
 */
public record PartitionProof(TableVersion table, List<String> columnNames, long dependencyHash) {
  /**
   * The definition hash of a table that the catalog lacks, if it exists and the role may not read
   * it. It can have rows with any values, and no import would describe it.
   */
  public static final long UNREADABLE_TABLE_HASH = -1;

  /** Returns the error of a query that reads or skips a {@code table} that no import can find. */
  public static QueryError createMissingTableError(TableName table) {
    return QueryError.of(
            SqlState.UNDEFINED_TABLE,
            "there is no table %s that the role may read".formatted(SqlText.quoteTableName(table)))
        .withCause(QueryError.Cause.MISSING_PARTITION);
  }
}
