package io.crosswind.planner.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table that analysts query: the UNION ALL of its partitions, matched by column name.
 *
 * @param primaryKey empty unless the table has exactly one partition
 */
public record LogicalTable(
    TableName name,
    List<Column> columns,
    List<String> primaryKey,
    @Nullable String partitionColumn,
    List<Partition> partitions) {
  /**
   * One source's rows of a logical table.
   *
   * @param values the declared values of the partition column as text; empty if undeclared
   */
  public record Partition(SourceTable table, List<String> values) {}
}
