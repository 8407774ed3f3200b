package io.crosswind.planner.schema;

import java.util.List;
import java.util.Map;

/**
 * A table or view in one source.
 *
 * @param name the name at the source
 * @param columns the columns in the source's order, with the type names of the logical schema
 * @param isHeap whether {@code ctid} ranges partition the rows: false for views, foreign tables,
 *     partitioned tables and inheritance parents
 * @param columnStatistics by column name; a column without statistics is absent
 * @param definitionHash see {@link TableVersion}
 */
public record SourceTable(
    String source,
    TableName name,
    List<Column> columns,
    List<String> primaryKey,
    List<Index> indexes,
    boolean isHeap,
    double rowCount,
    long pageCount,
    Map<String, ColumnStatistics> columnStatistics,
    long definitionHash) {

  /** Creates a table whose definition has not been read from a source. */
  public SourceTable(
      String source,
      TableName name,
      List<Column> columns,
      List<String> primaryKey,
      List<Index> indexes,
      boolean isHeap,
      double rowCount,
      long pageCount,
      Map<String, ColumnStatistics> columnStatistics) {
    this(
        source,
        name,
        columns,
        primaryKey,
        indexes,
        isHeap,
        rowCount,
        pageCount,
        columnStatistics,
        0);
  }

  /** A valid, non-partial index on plain columns. */
  public record Index(List<String> columns, boolean isUnique) {}
}
