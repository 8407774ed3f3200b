package io.crosswind.testbed.differential;

import static java.util.stream.Collectors.joining;

import io.crosswind.testbed.fleet.TablePlacement;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A logical table with its rows and their placement.
 *
 * @param name unquoted
 * @param hasPrimaryKey whether the first column is a key within each partition
 * @param partitionColumn the unquoted column whose values the partitions declare, if any
 */
record TestTable(
    String name,
    List<Column> columns,
    boolean hasPrimaryKey,
    @Nullable String partitionColumn,
    List<Partition> partitions) {
  /** {@code name} is unquoted. */
  record Column(String name, ColumnType type, boolean isNullable) {
    Column(String name, ColumnType type) {
      this(name, type, true);
    }
  }

  /**
   * One source's rows.
   *
   * @param columnOrder the table's columns in the order of the source
   * @param rows values in the order of the logical table's columns
   */
  record Partition(
      String source,
      List<String> declaredValues,
      Storage storage,
      List<Column> columnOrder,
      List<List<@Nullable String>> rows) {}

  /** What kind of relation a source has, and what its statistics say. */
  enum Storage {
    ANALYZED,
    UNANALYZED,
    /** Indexed, with statistics that claim 10,000 rows. */
    OVERESTIMATED,
    /** Analyzed, with an index on each column that has many values. */
    INDEXED,
    /**
     * Like {@code INDEXED}, with statistics that claim 20 million rows, for which a plan tries
     * every reduction.
     */
    INFLATED,
    VIEW,
    /** A view that calls a function which depends on the role's {@code search_path}. */
    VIEW_WITH_FUNCTION,
    /** An inheritance parent whose child has some of the rows. */
    INHERITED,
    PARTITIONED
  }

  static String quoteName(String name) {
    return name.matches("[a-z][a-z0-9_]*") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns whether GROUP BY may rely on the first column. */
  boolean hasGlobalKey() {
    return hasPrimaryKey
        && partitions.size() == 1
        && !Set.of(Storage.VIEW, Storage.VIEW_WITH_FUNCTION, Storage.INHERITED)
            .contains(partitions.getFirst().storage());
  }

  boolean isLarge() {
    return columns.getFirst().type().isKey();
  }

  TablePlacement toPlacement() {
    if (partitions.size() == 1) {
      return new TablePlacement.Single(name, partitions.getFirst().source());
    }
    return new TablePlacement.Partitioned(
        name,
        partitionColumn,
        partitions.stream()
            .map(part -> new TablePlacement.Partition(part.source(), part.declaredValues()))
            .toList());
  }

  String formatReferenceScript() {
    String table = quoteName(name);
    return formatCreate(table, partitions.getFirst().columnOrder(), hasGlobalKey(), "")
        + ";\n"
        + partitions.stream().map(part -> formatInsert(table, part)).collect(joining())
        + formatKeyIndexes(table)
        + "ANALYZE %s;\n".formatted(table);
  }

  String formatSourceScript(Partition partition) {
    String table = quoteName(name);
    String storedTable = quoteName(name + "_stored");
    String create =
        formatCreate(table, partition.columnOrder(), hasPrimaryKey, formatCheck(partition));
    String fill = " WITH (autovacuum_enabled = false);\n" + formatInsert(table, partition);
    // An unanalyzed partition has no constraint either, so it is never skipped.
    if (partitionColumn != null
        && !partition.declaredValues().isEmpty()
        && partition.storage() != Storage.UNANALYZED) {
      fill +=
          "ALTER TABLE %1$s ALTER %2$s SET NOT NULL, ADD CHECK (%2$s IN (%3$s));\n"
              .formatted(
                  table,
                  quoteName(partitionColumn),
                  partition.declaredValues().stream()
                      .map(ColumnType::quoteValue)
                      .collect(joining(", ")));
    }
    String analyze = "ANALYZE %s;\n".formatted(table);
    return switch (partition.storage()) {
      case UNANALYZED -> create + fill;
      case ANALYZED -> create + fill + analyze;
      case INDEXED -> create + fill + formatKeyIndexes(table) + analyze;
      case INFLATED ->
          create
              + fill
              + formatKeyIndexes(table)
              + "CREATE INDEX ON %s (k);\n".formatted(table)
              + analyze
              + "UPDATE pg_class SET reltuples = 2e7, relpages = 200000 WHERE oid = %s::regclass;\n"
                  .formatted(ColumnType.quoteValue(table));
      case INHERITED ->
          create
              + fill
              + """
              CREATE TABLE %2$s () INHERITS (%1$s);
              WITH moved AS (DELETE FROM %1$s WHERE id %% 2 = 0 RETURNING *) INSERT INTO %2$s TABLE moved;
              """
                  .formatted(table, storedTable)
              + analyze;
      case VIEW_WITH_FUNCTION ->
          create
              + fill
              + """
              ALTER TABLE %1$s RENAME TO %2$s;
              CREATE VIEW %1$s AS SELECT * FROM %2$s WHERE is_visible(0);
              """
                  .formatted(table, storedTable);
      case OVERESTIMATED ->
          create
              + fill
              + "CREATE INDEX ON %s (%s);\n".formatted(table, quoteName(columns.get(1).name()))
              + analyze
              + "UPDATE pg_class SET reltuples = 1e4 WHERE oid = %s::regclass;\n"
                  .formatted(ColumnType.quoteValue(table));
      case VIEW ->
          create
              + fill
              + "ALTER TABLE %1$s RENAME TO %2$s;\nCREATE VIEW %1$s AS TABLE %2$s;\n"
                  .formatted(table, storedTable);
      case PARTITIONED ->
          "%s PARTITION BY RANGE (%s);\nCREATE TABLE %s PARTITION OF %s DEFAULT"
                  .formatted(create, quoteName(columns.getFirst().name()), storedTable, table)
              + fill
              + analyze;
    };
  }

  private String formatKeyIndexes(String table) {
    return columns.stream()
        .filter(column -> column.type().isKey())
        .map(column -> "CREATE INDEX ON %s (%s);\n".formatted(table, quoteName(column.name())))
        .collect(joining());
  }

  /** Returns the constraint that proves the partition's declared values, after a comma. */
  private String formatCheck(Partition partition) {
    return partitionColumn == null || partition.declaredValues().isEmpty()
        ? ""
        : ", CHECK (%1$s IS NOT NULL AND %1$s IN (%2$s))"
            .formatted(
                quoteName(partitionColumn),
                partition.declaredValues().stream()
                    .map(ColumnType::quoteValue)
                    .collect(joining(", ")));
  }

  private String formatCreate(
      String table, List<Column> columnOrder, boolean hasKey, String constraints) {
    return columnOrder.stream()
        .map(column ->
            "%s %s%s%s"
                .formatted(
                    quoteName(column.name()),
                    column.type().typeName(),
                    column.type().collation(),
                    hasKey && column.equals(columns.getFirst())
                        ? " PRIMARY KEY"
                        : column.isNullable() ? "" : " NOT NULL"))
        .collect(joining(", ", "CREATE TABLE " + table + " (", constraints + ")"));
  }

  private String formatInsert(String table, Partition partition) {
    if (partition.rows().isEmpty()) {
      return "";
    }
    String names = columns.stream().map(column -> quoteName(column.name())).collect(joining(", "));
    return partition.rows().stream()
        .map(row -> row.stream().map(ColumnType::quoteValue).collect(joining(", ", "(", ")")))
        .collect(joining(",\n  ", "INSERT INTO %s (%s) VALUES\n  ".formatted(table, names), ";\n"));
  }
}
