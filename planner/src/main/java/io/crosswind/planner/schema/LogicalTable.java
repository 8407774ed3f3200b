package io.crosswind.planner.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table that analysts query: the UNION ALL of its partitions, matched by column name.
 *
 * @param primaryKey unique in the whole table. A key that is unique in each partition counts only
 *     if it includes the partition column and the partitions' values are disjoint.
 * @param copies empty, or the tables that the configuration declares to hold the same rows. The
 *     only partition is then one of them, and a plan may read any other instead.
 */
public record LogicalTable(
    TableName name,
    List<Column> columns,
    List<String> primaryKey,
    @Nullable String partitionColumn,
    List<Partition> partitions,
    List<SourceTable> copies) {

  /** Creates a table without copies. */
  public LogicalTable(
      TableName name,
      List<Column> columns,
      List<String> primaryKey,
      @Nullable String partitionColumn,
      List<Partition> partitions) {
    this(name, columns, primaryKey, partitionColumn, partitions, List.of());
  }

  /**
   * One source's rows of a logical table.
   *
   * @param values the values of the partition column as text, if a source constraint proves them or
   *     the configuration has {@code trust_values}; otherwise empty. A plan may rely on them.
   */
  public record Partition(SourceTable table, List<String> values) {}

  /**
   * Returns {@link #primaryKey}, or else the primary key that each partition has. Clients see it as
   * the table's key, but a plan may not assume that it is unique.
   */
  public List<String> findCommonKey() {
    List<String> key =
        partitions.isEmpty() ? List.of() : partitions.getFirst().table().primaryKey();
    boolean isCommon =
        copies.isEmpty()
            && partitions.size() > 1
            && partitions.stream()
                .allMatch(partition ->
                    Set.copyOf(partition.table().primaryKey()).equals(Set.copyOf(key)));
    return primaryKey.isEmpty() && isCommon ? key : primaryKey;
  }

  /** Appends a column that each source computes with {@code sql}. */
  public LogicalTable withComputedColumn(Column column, String sql) {
    return new LogicalTable(
        name,
        Stream.concat(columns.stream(), Stream.of(column)).toList(),
        primaryKey,
        partitionColumn,
        partitions.stream()
            .map(each -> new Partition(each.table().withComputedColumn(column, sql), each.values()))
            .toList(),
        copies.stream().map(copy -> copy.withComputedColumn(column, sql)).toList());
  }

  /**
   * Appends {@link TableMapping#GUARD_FLAG}, and numbers the partitions from {@code firstNumber}.
   */
  public LogicalTable withGuardFlag(int firstNumber) {
    List<Partition> flagged = new ArrayList<>();
    for (Partition each : partitions) {
      int number = each.table().mapping().guard() == null ? 0 : firstNumber + flagged.size();
      flagged.add(
          new Partition(
              each.table().withComputedColumn(TableMapping.GUARD_FLAG, "(" + number + ")"),
              each.values()));
    }
    return new LogicalTable(
        name,
        Stream.concat(columns.stream(), Stream.of(TableMapping.GUARD_FLAG)).toList(),
        // Without the guards' errors, two partitions may have the same key.
        partitions.size() == 1 ? primaryKey : List.of(),
        partitionColumn,
        List.copyOf(flagged),
        copies);
  }

  /** Returns this table as read from {@code copy}, which is one of {@link #copies}. */
  public LogicalTable withCopy(SourceTable copy) {
    return new LogicalTable(
        name, columns, primaryKey, null, List.of(new Partition(copy, List.of())), copies);
  }
}
