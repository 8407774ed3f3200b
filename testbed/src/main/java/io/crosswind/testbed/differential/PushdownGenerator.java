package io.crosswind.testbed.differential;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates plain filters, joins, aggregates and top-N queries, which a MySQL source evaluates
 * itself. Most general queries have a function that keeps them on the nodes.
 */
final class PushdownGenerator {
  private static final List<String> OPERATORS =
      List.of(
          "=", "=", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM");

  private record Operand(String sql, ColumnType type) {}

  private final List<TestTable> tables;
  private final Choices choices;
  private int aliasCount;

  private PushdownGenerator(List<TestTable> tables, long seed) {
    this.tables = tables;
    choices = new Choices(seed);
  }

  static Fragment generateQuery(List<TestTable> tables, long seed) {
    return Fragment.of(new PushdownGenerator(tables, seed).generateSelect());
  }

  private String generateSelect() {
    TestTable first = choices.pickItem(tables);
    List<Operand> columns = new ArrayList<>();
    var from = new StringBuilder(generateFromItem(first, columns));
    List<String> conditions = new ArrayList<>();
    for (int count = choices.drawInt(0, 2); count > 0; count--) {
      boolean isNearby = choices.drawChance(70);
      TestTable table =
          choices.pickItem(
              tables.stream()
                  .filter(each -> each.isLarge() == first.isLarge() || !isNearby)
                  .filter(each ->
                      !isNearby
                          || each.partitions()
                              .getFirst()
                              .source()
                              .equals(first.partitions().getFirst().source()))
                  .toList());
      List<Operand> own = new ArrayList<>();
      String item = generateFromItem(table, own);
      String condition =
          generateMatch(columns, own, "=")
              + (choices.drawChance(30)
                  ? " AND " + generateMatch(columns, own, choices.pickItem(OPERATORS))
                  : "")
              + (choices.drawChance(30) ? " AND " + generateCondition(own) : "");
      String kind = choices.pickText("JOIN", "JOIN", "LEFT JOIN", "EXISTS", "NOT EXISTS");
      if (kind.endsWith("JOIN")) {
        from.append(" %s %s ON %s".formatted(kind, item, condition));
        columns.addAll(own);
      } else {
        conditions.add("%s (SELECT FROM %s WHERE %s)".formatted(kind, item, condition));
      }
    }
    for (int count = choices.drawInt(0, 2); count > 0; count--) {
      conditions.add(generateCondition(columns));
    }
    List<String> targets = new ArrayList<>();
    for (int count = choices.drawInt(0, 2); count > 0; count--) {
      targets.add(
          choices.drawChance(15)
              ? generateCondition(columns)
              : generateValue(choices.pickItem(columns)));
    }
    String groupBy = "";
    if (targets.isEmpty() || choices.drawChance(40)) {
      groupBy =
          targets.isEmpty()
              ? ""
              : " GROUP BY " + listPositions(targets.size()).collect(joining(", "));
      for (int count = choices.drawInt(1, 2); count > 0; count--) {
        targets.add(generateAggregate(columns));
      }
    }
    return "SELECT %s FROM %s%s%s%s"
        .formatted(
            String.join(", ", targets),
            from,
            conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions),
            groupBy,
            choices.drawChance(60) ? "" : generateLimit(targets.size()));
  }

  private String generateFromItem(TestTable table, List<Operand> columns) {
    String alias = "a" + aliasCount++;
    List<Operand> own =
        table.columns().stream()
            .map(column ->
                new Operand(alias + "." + TestTable.quoteName(column.name()), column.type()))
            .toList();
    columns.addAll(own);
    String name = TestTable.quoteName(table.name());
    if (choices.drawChance(85)) {
      return name + " " + alias;
    }
    List<Operand> kept =
        List.of(choices.pickItem(own), choices.pickItem(own)).stream().distinct().toList();
    columns.removeIf(column -> own.contains(column) && !kept.contains(column));
    return "(SELECT %s%s FROM %s %s%s) %4$s"
        .formatted(
            choices.pickText("", "DISTINCT "),
            kept.stream().map(Operand::sql).collect(joining(", ")),
            name,
            alias,
            choices.drawChance(50) ? generateLimit(kept.size()) : "");
  }

  /** With ties, the order need not be total. */
  private String generateLimit(int columnCount) {
    boolean hasTies = choices.drawChance(40);
    int rowCount = choices.drawInt(1, 20);
    return listPositions(hasTies ? choices.drawInt(1, columnCount) : columnCount)
        .map(position ->
            position
                + choices.pickText("", " DESC")
                + choices.pickText("", " NULLS FIRST", " NULLS LAST"))
        .collect(
            joining(
                ", ",
                " ORDER BY ",
                hasTies
                    ? " FETCH FIRST " + rowCount + " ROWS WITH TIES"
                    : " LIMIT " + rowCount + choices.pickText("", "", " OFFSET 2")));
  }

  /** Large tables are joined on columns with many values. */
  private String generateMatch(List<Operand> outer, List<Operand> inner, String operator) {
    for (Operand left : choices.shuffleItems(outer)) {
      for (Operand right : choices.shuffleItems(inner)) {
        if (left.type().kind().listComparableKinds().contains(right.type().kind())
            && (left.type().isKey()
                || outer.stream().noneMatch(each -> each.type().isKey())
                || !operator.equals("="))) {
          return "%s %s %s".formatted(left.sql(), operator, right.sql());
        }
      }
    }
    return "false";
  }

  private String generateCondition(List<Operand> columns) {
    Operand column = choices.pickItem(columns);
    return switch (choices.drawInt(0, 11)) {
      case 0 -> "(%s IS %sNULL)".formatted(column.sql(), choices.pickText("", "NOT "));
      case 1, 2 ->
          "(%s %sIN (%s, %s, %s))"
              .formatted(
                  column.sql(),
                  choices.pickText("", "NOT "),
                  generateLiteral(column),
                  generateLiteral(column),
                  choices.drawChance(10) ? "NULL" : generateLiteral(column));
      case 3 -> "(%s OR NOT %s)".formatted(generateCondition(columns), generateCondition(columns));
      case 6 -> {
        Operand second = choices.pickItem(columns);
        yield "((%s, %s) %s (%s, %s))"
            .formatted(
                column.sql(),
                second.sql(),
                choices.pickText("<", "<=", ">", ">="),
                generateLiteral(column),
                generateLiteral(second));
      }
      case 7 ->
          "(%s IS %s)"
              .formatted(
                  generateCondition(columns),
                  choices.pickText("TRUE", "NOT TRUE", "FALSE", "NOT FALSE"));
      case 4 -> "(" + generateMatch(List.of(column), columns, choices.pickItem(OPERATORS)) + ")";
      case 5 ->
          column.type().kind() == ValueKind.TEXT
              ? "(%s %sLIKE '%s')"
                  .formatted(
                      column.sql(),
                      choices.pickText("", "NOT "),
                      choices.pickText("a%", "_", "%b", "a_", "\\_%", "%\\\\%", "É%", "a", "%\\a"))
              : generateCondition(columns);
      default ->
          "(%s %s %s)"
              .formatted(column.sql(), choices.pickItem(OPERATORS), generateLiteral(column));
    };
  }

  /** A literal of another type may lie between or beyond the values that the column can hold. */
  private String generateLiteral(Operand column) {
    ColumnType type =
        choices.drawChance(55)
            ? column.type()
            : choices.pickItem(
                Stream.concat(
                        ColumnType.ALL.stream(),
                        tables.stream()
                            .flatMap(table -> table.columns().stream())
                            .map(TestTable.Column::type))
                    .filter(other ->
                        other.collation().isEmpty()
                            && other.kind() != ValueKind.CHAR
                            && column.type().kind().listComparableKinds().contains(other.kind()))
                    .toList());
    String literal =
        type.formatLiteral(
            choices.pickItem(type.values().subList(0, Math.min(40, type.values().size()))), false);
    return List.of(ValueKind.DATE, ValueKind.TIMESTAMP, ValueKind.TIMESTAMPTZ).contains(type.kind())
            && choices.drawChance(30)
        ? choices
            .pickText(
                "%s + interval '1 mon -2 days'",
                "%s - interval '0.4 s'", "date_trunc('month', %s)", "(%s)::date + 1")
            .formatted(literal)
        : literal;
  }

  private String generateValue(Operand column) {
    String format =
        switch (column.type().kind()) {
          case INT ->
              choices.pickText(
                  "%s %% 3",
                  "%s / 2",
                  "%s * 1.5",
                  "%s::bigint - 7",
                  "%s::numeric * 4294967296",
                  "coalesce(%s, -1)");
          case NUMERIC -> choices.pickText("%1$s * %1$s", "%s - 1.005", "%s * 0", "%s + 1");
          case TEXT ->
              choices.pickText(
                  "length(%s)",
                  "coalesce(%s, 'A')", "CASE WHEN %1$s = 'a' THEN 'b ' ELSE %1$s END");
          case DATE, TIMESTAMP, TIMESTAMPTZ ->
              choices.pickText(
                  "date_trunc('"
                      + choices.pickText("year", "month", "week", "day", "hour")
                      + "', %s)",
                  "extract("
                      + choices.pickText("year", "quarter", "month", "day", "dow", "isodow")
                      + " FROM %s)",
                  "%s::date",
                  "%s::timestamp");
          default -> "coalesce(%1$s, %1$s)";
        };
    return choices.drawChance(60) ? column.sql() : format.formatted(column.sql());
  }

  private String generateAggregate(List<Operand> columns) {
    Operand column = choices.pickItem(columns);
    ValueKind kind = column.type().kind();
    List<String> formats = new ArrayList<>(List.of("count(*)", "count(%s)", "count(DISTINCT %s)"));
    formats.addAll(kind.hasMinAndMax() ? List.of("min(%s)", "max(%s)") : List.of());
    formats.addAll(
        kind == ValueKind.INT || kind == ValueKind.NUMERIC
            ? List.of("sum(%s)", "sum(%s)", "avg(%s)")
            : List.of());
    formats.addAll(kind == ValueKind.BOOL ? List.of("bool_and(%s)", "bool_or(%s)") : List.of());
    return choices.pickItem(formats).formatted(generateValue(column))
        + (choices.drawChance(20) ? " FILTER (WHERE " + generateCondition(columns) + ")" : "");
  }

  private static Stream<String> listPositions(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(Integer::toString);
  }
}
