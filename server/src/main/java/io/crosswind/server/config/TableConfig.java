package io.crosswind.server.config;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A logical table in schema public.
 *
 * @param trustsValues whether partitions are skipped without a constraint that proves their values
 * @param optionalColumns the columns that are NULL in a partition that lacks them
 * @param isCopied whether each of {@code partitions} holds all rows; otherwise the table is their
 *     UNION ALL
 */
public record TableConfig(
    String name,
    @Nullable String partitionColumn,
    boolean trustsValues,
    List<String> optionalColumns,
    boolean isCopied,
    List<Partition> partitions) {
  /**
   * One source's part or copy of the table.
   *
   * @param schema null for the schema in which {@code table} was first found
   * @param columns by logical column, SQL over the stored columns, or {@link #NULL_EXPRESSION}
   * @param values the declared values of the partition column as text; empty if undeclared
   */
  public record Partition(
      String source,
      @Nullable String schema,
      String table,
      Map<String, String> columns,
      List<String> values) {
    /** Stands for NULL of the type that the column has in other partitions. */
    public static final String NULL_EXPRESSION = "NULL";
  }
}
