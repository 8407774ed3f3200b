package io.crosswind.testbed.workload;

import static java.util.stream.Collectors.joining;

import io.crosswind.testbed.workload.Table.Definition;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * TPC-DS spread over sources, with the 103 statements of its 99 queries from Spark's test jar.
 *
 * <p>Each fact table is partitioned round-robin over three sources, with no declared partition
 * column. Each dimension table resides in one source.
 */
public final class TpcdsWorkload {
  private static final Set<Integer> TWO_PART_QUERIES = Set.of(14, 23, 24, 39);
  private static final int FACT_PARTITION_COUNT = 3;

  /** The generator makes 1.9 million rows of this table at every scale. */
  private static final int MAX_DEMOGRAPHICS_ROW_COUNT = 100_000;

  private TpcdsWorkload() {}

  /** Returns the workload on {@code sourceCount} sources, assigned round-robin to the regions. */
  public static Workload createWorkload(List<String> regions, int sourceCount, double scale) {
    List<Workload.Source> sources = Workload.Source.listNumbered("tpcds", regions, sourceCount);
    Session session = Session.getDefaultSession().withScale(scale);
    var tables = new ArrayList<Table>();
    for (io.trino.tpcds.Table table : io.trino.tpcds.Table.getBaseTables()) {
      if (table != io.trino.tpcds.Table.DBGEN_VERSION) {
        boolean isFact = table.getName().matches(".*_(sales|returns)|inventory");
        List<String> sourceNames =
            Workload.Source.selectNames(sources, tables.size(), isFact ? FACT_PARTITION_COUNT : 1);
        tables.add(
            Table.createInSources(
                createDefinition(table),
                sourceNames,
                createRows(table, session, sourceNames.size())));
      }
    }
    var templates = new ArrayList<QueryTemplate>();
    for (int number = 1; number <= 99; number++) {
      for (String suffix : TWO_PART_QUERIES.contains(number) ? List.of("a", "b") : List.of("")) {
        templates.add(readTemplate("q" + number + suffix));
      }
    }
    return new Workload("tpcds", sources, tables, templates);
  }

  /** Converts Spark's quoted identifiers, interval literals and one column name. */
  private static QueryTemplate readTemplate(String name) {
    String sql =
        SqlResources.readSuiteText("tpcds/" + name + ".sql")
            .replace('`', '"')
            .replace("c_last_review_date", "c_last_review_date_sk")
            .replaceAll("(?i)interval (\\d+) days?", "interval '$1 days'")
            .replace(";", "");
    return new QueryTemplate(name, 1, sql, _ -> Map.of());
  }

  private static Definition createDefinition(io.trino.tpcds.Table table) {
    Column[] columns = table.getColumns();
    return new Definition(
        table.getName(),
        Arrays.stream(columns)
            .map(column -> column.getName() + " " + formatType(column.getType()))
            .collect(joining(", ")),
        "",
        List.of(columns[0].getName()));
  }

  private static String formatType(ColumnType type) {
    return switch (type.getBase()) {
      case INTEGER, IDENTIFIER -> "integer";
      case DATE -> "date";
      case TIME -> "time";
      case DECIMAL ->
          "numeric(%d,%d)"
              .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
      case VARCHAR -> "varchar(%d)".formatted(type.getPrecision().orElseThrow());
      case CHAR -> "char(%d)".formatted(type.getPrecision().orElseThrow());
    };
  }

  private static Table.Rows createRows(
      io.trino.tpcds.Table table, Session session, int partitionCount) {
    return new Table.Rows(
        1,
        (_, sink) -> {
          int rowCount = 0;
          // With one table selected, each result holds only that table's row, or none.
          for (List<List<String>> rows :
              Results.constructResults(table, session.withTable(table))) {
            if (!rows.isEmpty()) {
              sink.addRow(rowCount++ % partitionCount, rows.getFirst().toArray());
            }
            if (table == io.trino.tpcds.Table.CUSTOMER_DEMOGRAPHICS
                && rowCount == MAX_DEMOGRAPHICS_ROW_COUNT) {
              break;
            }
          }
        });
  }
}
