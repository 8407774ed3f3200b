package io.crosswind.planner.schema;

import static io.crosswind.planner.schema.SqlText.quoteIdentifier;
import static io.crosswind.planner.schema.SqlText.quoteTableName;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table or view in one source. In a {@link LogicalTable}, its columns, keys, indexes and
 * statistics have the logical names and types, and {@link #formatFromItem} reads it in that form.
 *
 * @param name the name at the source
 * @param isHeap whether {@code ctid} ranges partition the rows: false for views, foreign tables,
 *     partitioned tables and inheritance parents
 * @param columnStatistics by column name; a column without statistics is absent
 * @param definitionHash see {@link TableVersion}
 * @param allVisibleFraction the share of pages that an index-only scan need not read
 * @param comments by column name; the table's own comment has the empty name
 * @param needsPlanHints whether the source's own planner knows less than this record: the
 *     statistics are from a sample, and {@code indexes} is complete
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
    long definitionHash,
    double allVisibleFraction,
    TableTraits traits,
    TableMapping mapping,
    Map<String, String> comments,
    boolean needsPlanHints) {

  /** Contains NUL, which no SQL text can contain. */
  public static final TableName PARTITION_PLACEHOLDER = new TableName("\0", "\0");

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
        0,
        0,
        TableTraits.STORED,
        TableMapping.IDENTITY,
        Map.of(),
        false);
  }

  /**
   * A valid, non-partial index on plain columns.
   *
   * @param isEqualityOnly whether it cannot search a range of its first column: it is a hash index,
   *     or has another operator class or collation than the column's default
   */
  public record Index(List<String> columns, boolean isUnique, boolean isEqualityOnly) {
    public Index(List<String> columns, boolean isUnique) {
      this(columns, isUnique, /* isEqualityOnly= */ false);
    }
  }

  /**
   * Returns the FROM item that has {@link #columns} by name, and {@code ctid} if the table is a
   * heap. It is the table's name, or a subquery that PostgreSQL flattens. It may have further
   * columns, so SQL must not refer to its whole row.
   *
   * @param alias unquoted
   * @param sampleClause a TABLESAMPLE clause, or empty
   */
  public String formatFromItem(String alias, boolean isOnly, String sampleClause) {
    String sample = sampleClause.isEmpty() ? "" : " " + sampleClause;
    String storedName = (isOnly ? "ONLY " : "") + quoteTableName(name);
    if (traits.clockDefinition() != null) {
      storedName =
          "("
              + traits.clockDefinition()
              + ")"
              + (mapping.equals(TableMapping.IDENTITY) ? "" : " " + quoteIdentifier(name.name()));
    }
    if (mapping.equals(TableMapping.IDENTITY)) {
      return storedName + " " + quoteIdentifier(alias) + sample;
    }
    var targets = new StringJoiner(", ");
    if (isHeap) {
      targets.add("ctid");
    }
    TableMapping.Guard guard = mapping.guard();
    for (Column column : columns) {
      String expression = mapping.expressions().get(column.name());
      if (guard != null && column.equals(TableMapping.GUARD_FLAG)) {
        expression =
            "CASE WHEN %s THEN 0 ELSE %s END".formatted(guard.extractCondition(), expression);
      }
      targets.add((expression == null ? "" : expression + " AS ") + quoteIdentifier(column.name()));
      findComparisonColumn(column.name())
          .ifPresent(comparisonColumn ->
              targets.add(
                  quoteIdentifier(mapping.widenedIntegers().getOrDefault(column.name(), ""))
                      + " AS "
                      + quoteIdentifier(comparisonColumn)));
    }
    String filter = guard == null || mapping.hasGuardFlag() ? "" : " WHERE " + guard.sql();
    return "(SELECT "
        + targets
        + " FROM "
        + storedName
        + sample
        + filter
        + ") "
        + quoteIdentifier(alias);
  }

  /**
   * Returns the column of {@link #formatFromItem} that holds a widened integer column without its
   * cast. It compares with integers and sorts like {@code columnName}, and can use an index.
   */
  public Optional<String> findComparisonColumn(String columnName) {
    return mapping.widenedIntegers().containsKey(columnName)
        ? Optional.of("stored#" + columns.stream().map(Column::name).toList().indexOf(columnName))
        : Optional.empty();
  }

  public SourceTable withSampledStatistics(
      double newRowCount,
      Map<String, ColumnStatistics> newColumnStatistics,
      boolean newNeedsPlanHints) {
    return new SourceTable(
        source,
        name,
        columns,
        primaryKey,
        indexes,
        isHeap,
        newRowCount,
        pageCount,
        newColumnStatistics,
        definitionHash,
        allVisibleFraction,
        traits,
        mapping,
        comments,
        newNeedsPlanHints);
  }

  SourceTable withComputedColumn(Column column, String sql) {
    Map<String, String> expressions = new HashMap<>(mapping.expressions());
    expressions.put(column.name(), sql);
    return new SourceTable(
        source,
        name,
        Stream.concat(columns.stream(), Stream.of(column)).toList(),
        primaryKey,
        indexes,
        isHeap,
        rowCount,
        pageCount,
        columnStatistics,
        definitionHash,
        allVisibleFraction,
        traits,
        new TableMapping(
            expressions, mapping.widenedIntegers(), mapping.guard(), mapping.origins()),
        comments,
        needsPlanHints);
  }

  /** Returns this heap, or the placeholder for one partition of this parent. */
  public SourceTable toChunkedHeap() {
    return traits.isPartitioned() || traits.isInheritanceParent()
        ? new SourceTable(
            source,
            PARTITION_PLACEHOLDER,
            columns,
            primaryKey,
            indexes,
            true,
            rowCount,
            pageCount,
            columnStatistics,
            definitionHash,
            allVisibleFraction,
            traits,
            mapping,
            comments,
            needsPlanHints)
        : this;
  }

  /** See {@link TableTraits#withClockDefinition}. */
  public SourceTable withClockDefinition(@Nullable String definition) {
    return withTraits(traits.withClockDefinition(definition));
  }

  public SourceTable withTraits(TableTraits newTraits) {
    return new SourceTable(
        source,
        name,
        columns,
        primaryKey,
        indexes,
        isHeap,
        rowCount,
        pageCount,
        columnStatistics,
        definitionHash,
        allVisibleFraction,
        newTraits,
        mapping,
        comments,
        needsPlanHints);
  }
}
