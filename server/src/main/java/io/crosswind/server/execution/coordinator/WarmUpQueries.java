package io.crosswind.server.execution.coordinator;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Derives from a catalog queries of the forms that analysts write, so that each rule runs. */
final class WarmUpQueries {
  /** A, B and C are tables; AB and BA, BC and CB are the columns that join them; K anchors A. */
  private static final List<String> TEMPLATES =
      List.of(
          "SELECT a.*, c.<CB> FROM <A> a JOIN <B> b ON b.<BA> = a.<AB> LEFT JOIN <C> c ON c.<CB> = b.<BC> WHERE a.<K> = <V> ORDER BY 1 LIMIT 10",
          "SELECT b.<BC>, count(*), sum(length(a.<K>::text)) FROM <A> a, <B> b WHERE a.<AB> = b.<BA> AND a.<K> IN (<V>, <V>) AND EXISTS (SELECT FROM <C> c WHERE c.<CB> = b.<BC>) GROUP BY 1",
          "WITH t AS (SELECT <AB> AS k, count(*) AS n FROM <A> WHERE <K> = <V> GROUP BY 1) SELECT t.n, rank() OVER (ORDER BY t.n) FROM t JOIN <B> b ON b.<BA> = t.k JOIN <C> c ON c.<CB> = b.<BC>",
          "SELECT (SELECT count(*) FROM <B> b WHERE b.<BA> = a.<AB>), s.* FROM <A> a LEFT JOIN LATERAL (SELECT b.<BC> FROM <B> b WHERE b.<BA> = a.<AB> ORDER BY 1 LIMIT 1) s ON true WHERE a.<K> = <V>",
          "SELECT a.<K>, b.<BC> FROM <A> a JOIN <B> b ON b.<BA> = a.<AB> ORDER BY a.<K> DESC LIMIT 20",
          "SELECT <AB> FROM <A> WHERE <K> = <V> EXCEPT SELECT <BA> FROM <B> UNION SELECT b.<BA> FROM <A> a FULL JOIN <B> b ON b.<BA> = a.<AB> WHERE a.<K> = <V>",
          "SELECT a.<K>, count(DISTINCT c.<CB>) FROM <A> a JOIN <B> b ON b.<BA> = a.<AB> JOIN <C> c ON c.<CB> = b.<BC> WHERE a.<K> BETWEEN <V> AND <V> OR a.<K> = <V> GROUP BY 1");

  private static final Pattern PLACEHOLDER = Pattern.compile("<([A-Z]+)>");
  private static final int MAX_DRAW_COUNT = 50;

  /** A table, and the columns on which it joins the one before it. */
  private record Link(LogicalTable table, String previousColumn, String ownColumn) {}

  private WarmUpQueries() {}

  static int countForms() {
    return TEMPLATES.size();
  }

  /**
   * Each of {@code tables} has a column. The query may be invalid for a column of an unusual type.
   */
  static String formatQuery(int round, List<LogicalTable> tables, RandomGenerator random) {
    LogicalTable first = tables.get(random.nextInt(tables.size()));
    Link second = drawLink(first, tables, random);
    Link third = drawLink(second.table(), tables, random);
    String anchor = listKeyColumns(first).getFirst();
    Map<String, String> texts =
        Map.of(
            "A", SqlText.quoteTableName(first.name()),
            "B", SqlText.quoteTableName(second.table().name()),
            "C", SqlText.quoteTableName(third.table().name()),
            "AB", SqlText.quoteIdentifier(second.previousColumn()),
            "BA", SqlText.quoteIdentifier(second.ownColumn()),
            "BC", SqlText.quoteIdentifier(third.previousColumn()),
            "CB", SqlText.quoteIdentifier(third.ownColumn()),
            "K", SqlText.quoteIdentifier(anchor),
            "V", SqlText.quoteLiteral(findValue(first, anchor)));
    // The comment makes each shape new, so that the round runs the whole analysis.
    return "/* %d */ ".formatted(round)
        + PLACEHOLDER
            .matcher(TEMPLATES.get(round % TEMPLATES.size()))
            .replaceAll(
                match -> Matcher.quoteReplacement(requireNonNull(texts.get(match.group(1)))));
  }

  /**
   * Prefers a table with a key that {@code previous} has by name, and else any columns of one type.
   */
  private static Link drawLink(
      LogicalTable previous, List<LogicalTable> tables, RandomGenerator random) {
    for (int count = 0; count < MAX_DRAW_COUNT; count++) {
      LogicalTable table = tables.get(random.nextInt(tables.size()));
      for (String key : listKeyColumns(table)) {
        if (!table.name().name().equals(previous.name().name())
            && previous.columns().stream().anyMatch(column -> column.name().equals(key))) {
          return new Link(table, key, key);
        }
      }
    }
    LogicalTable table = tables.get(random.nextInt(tables.size()));
    Column key = previous.columns().getFirst();
    return table.columns().stream()
        .filter(column -> Types.hasSameEquality(column.type(), key.type()))
        .findFirst()
        .map(column -> new Link(table, key.name(), column.name()))
        .orElse(new Link(previous, key.name(), key.name()));
  }

  /** Returns the first column of each index, and then the table's first column. */
  private static List<String> listKeyColumns(LogicalTable table) {
    List<String> names = new ArrayList<>();
    table.partitions().stream()
        .limit(1)
        .flatMap(partition -> partition.table().indexes().stream())
        .forEach(index -> names.add(index.columns().getFirst()));
    names.add(table.columns().getFirst().name());
    return names;
  }

  private static String findValue(LogicalTable table, String column) {
    return table.partitions().stream()
        .flatMap(partition -> Stream.ofNullable(partition.table().columnStatistics().get(column)))
        .flatMap(statistics -> statistics.histogramBounds().stream())
        .findFirst()
        .orElse("1");
  }
}
