package io.crosswind.testbed.differential;

import java.util.List;

/**
 * Generates joins of the tables {@code parts} and {@code one} whose arithmetic, HAVING bounds, date
 * periods and subqueries a node can evaluate in Java or by a lookup, and similar ones that they
 * must not.
 */
final class OperatorQueries {
  private static final List<String> NUMBER_COLUMNS =
      List.of("v_money", "v_numeric", "v_special", "v_int4", "v_int8", "v_domain");
  private static final List<String> DECIMALS =
      List.of("0", "1", "2", "3.0", "(-0.250)", "0.1", "1e-20", "1e20", "9223372036854775807");
  private static final List<String> KEY_COLUMNS =
      List.of("v_int4", "v_int2", "v_text", "v_char3", "v_numeric", "v_caseless", "v_float8");

  private final Choices choices;

  OperatorQueries(long seed) {
    choices = new Choices(seed);
  }

  String generateQuery() {
    if (choices.drawChance(15)) {
      return choices
          .pickText(
              "(%s) UNION ALL (%s)",
              "SELECT * FROM ((%s) EXCEPT (%s)) u (id) WHERE id > 3",
              "SELECT * FROM (%s LIMIT ALL) x (id) LEFT JOIN (%s OFFSET 0) y (id) USING (id)")
          .formatted(generateSubqueryFilter(), generateSubqueryFilter());
    }
    if (choices.drawChance(25)) {
      return generateCorrelatedAggregate();
    }
    if (choices.drawChance(10)) {
      return "SELECT n, v FROM (%s) x (k, n, v) UNION ALL SELECT n, v FROM (%s) y (k, n, v)"
          .formatted(generateAggregate(), generateAggregate());
    }
    return choices.drawChance(60) ? generateAggregate() : generateSubqueryFilter();
  }

  private String generateAggregate() {
    String groupKey = choices.drawChance(30) ? generatePeriod() : pickColumn(KEY_COLUMNS);
    // Equal keys may differ in their text, so only the others are selected.
    boolean isKeySelected = !groupKey.matches(".*(numeric|caseless|float8)");
    return "SELECT %s, count(*), %s(%s) FROM parts a %s one b ON a.v_bool = b.v_bool GROUP BY %s%s"
        .formatted(
            isKeySelected ? groupKey : "1",
            choices.pickText("sum", "avg"),
            generateNumber(2),
            choices.pickText("JOIN", "LEFT JOIN"),
            groupKey,
            choices.drawChance(60) ? " HAVING " + generateBound() : "");
  }

  private String generatePeriod() {
    return choices
        .pickText("extract(%s FROM %s)", "date_part('%s', %s)", "date_trunc('%s', %s)")
        .formatted(
            choices.pickText("year", "quarter", "month", "week"),
            pickColumn(List.of("v_date", "v_timestamp", "v_timestamptz")));
  }

  private String generateBound() {
    String aggregate =
        choices
            .pickText(
                "count(*)",
                "count(%s)",
                "sum(%s)",
                "min(%s)",
                "max(%s)",
                "avg(%s)",
                "coalesce(sum(%s), 2)",
                "round(sum(%s))")
            .formatted(choices.drawChance(70) ? pickColumn(NUMBER_COLUMNS) : generateNumber(1));
    return "%s %s %s"
        .formatted(
            aggregate,
            choices.pickText("<", "<=", "=", ">=", ">", "<>"),
            choices.drawChance(50) ? choices.pickItem(DECIMALS) : choices.drawInt(0, 40));
  }

  /** Operands are cast, because integer arithmetic on the extreme values would overflow. */
  private String generateNumber(int depth) {
    if (depth == 0 || choices.drawChance(20)) {
      return (choices.drawChance(75) ? pickColumn(NUMBER_COLUMNS) : choices.pickItem(DECIMALS))
          + "::numeric";
    }
    return "(%s %s %s)"
        .formatted(
            generateNumber(depth - 1), choices.pickText("+", "-", "*"), generateNumber(depth - 1));
  }

  private String generateCorrelatedAggregate() {
    List<String> keyColumns =
        choices.pickItem(
            List.of(
                List.of("v_int2", "v_int4", "v_int8", "v_domain", "v_numeric"),
                List.of("v_text", "v_varchar", "v_char3", "v_char5"),
                List.of("v_uuid"),
                List.of("v_caseless")));
    String subquery =
        "(SELECT %s FROM parts b WHERE b.%s = a.%s)"
            .formatted(
                choices
                    .pickText(
                        "count(*)",
                        "count(b.%s) + a.id",
                        "sum(b.%s)",
                        "1.2 * avg(b.%s)",
                        "coalesce(max(b.%1$s)::numeric, -1) > min(b.%1$s)",
                        "sum(b.%s::numeric * a.id)",
                        "count(DISTINCT b.%s)")
                    .formatted(choices.pickItem(NUMBER_COLUMNS)),
                choices.pickItem(keyColumns),
                choices.pickItem(keyColumns));
    return choices
        .pickText("SELECT a.id, %s FROM one a", "SELECT a.id FROM one a WHERE %s IS NOT NULL")
        .formatted(subquery);
  }

  private String generateSubqueryFilter() {
    String subquery =
        choices
            .pickText(
                "EXISTS (SELECT FROM one b WHERE a.%1$s = b.%1$s AND a.%2$s <> b.%2$s)",
                "a.%1$s IN (SELECT b.%1$s FROM one b WHERE b.id > 12)",
                "a.%1$s IN (SELECT b.%1$s FROM one b WHERE a.%2$s <> b.%2$s)",
                "(a.%1$s, a.%2$s) IN (SELECT b.%1$s, b.%2$s FROM one b)")
            .formatted(choices.pickItem(KEY_COLUMNS), choices.pickItem(KEY_COLUMNS));
    return "SELECT a.id, a.v_text FROM parts a WHERE "
        + choices.pickText("", "", "NOT ")
        + subquery;
  }

  private String pickColumn(List<String> columns) {
    return choices.pickText("a.", "b.") + choices.pickItem(columns);
  }
}
