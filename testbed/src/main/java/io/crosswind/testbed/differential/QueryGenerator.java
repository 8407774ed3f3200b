package io.crosswind.testbed.differential;

import static io.crosswind.testbed.differential.Fragment.fill;

import io.crosswind.testbed.differential.FromGenerator.FromItem;
import io.crosswind.testbed.differential.FromGenerator.Relation;
import java.util.ArrayList;
import java.util.List;

/** Generates one random SELECT that has exactly one correct answer. */
final class QueryGenerator {
  /** One seed in this many yields a query of the {@link ReportGenerator}. */
  private static final int REPORT_INTERVAL = 8;

  private static final int LARGE_TABLE_PERCENT = 20;

  private final Choices choices;

  private final ExpressionGenerator expressions;
  private final AggregateGenerator aggregates;
  private final FromGenerator fromClauses;

  private QueryGenerator(List<TestTable> allTables, long seed) {
    choices = new Choices(seed);
    boolean readsLargeTables = choices.drawChance(LARGE_TABLE_PERCENT);
    List<TestTable> tables =
        allTables.stream()
            .filter(table ->
                table.isLarge() ? readsLargeTables : !readsLargeTables || choices.drawChance(20))
            .toList();
    expressions =
        new ExpressionGenerator(
            choices,
            readsLargeTables,
            (scope, kinds, isSingleRow) ->
                (isSingleRow ? generateSingleRow(scope, kinds) : generateRelation(scope, kinds))
                    .sql());
    aggregates = new AggregateGenerator(choices, expressions);
    fromClauses =
        new FromGenerator(
            choices, tables, expressions, scope -> generateRelation(scope, List.of()));
  }

  static Fragment generateQuery(List<TestTable> tables, long seed) {
    var generator = new QueryGenerator(tables, seed);
    return seed % REPORT_INTERVAL == 0
        ? new ReportGenerator(generator.choices, generator.expressions, generator.fromClauses)
            .generateReport()
        : generator.generateStatement();
  }

  private Fragment generateStatement() {
    var scope = new Scope(List.of(), List.of(), choices.pickItem(List.of(0, 1, 1, 1, 2)));
    List<Fragment> definitions = new ArrayList<>();
    while (definitions.size() < 2 && choices.drawChance(18)) {
      String name = "w" + definitions.size();
      Relation body = generateCommonTable(name, scope.enterSubquery(false));
      String hint = choices.pickText("", "", "MATERIALIZED ", "NOT MATERIALIZED ");
      definitions.add(fill("{} AS {}({})", name, Fragment.of(hint).makeOptional(), body.sql()));
      fromClauses.addCommonTable(name, body.kinds());
    }
    Fragment body =
        generateBody(scope, List.of(), choices.pickItem(List.of(1, 2, 2, 2, 3, 3, 4))).sql();
    if (definitions.isEmpty()) {
      return body;
    }
    Fragment list =
        Fragment.join(", ", definitions).withReductions(definitions.toArray(Fragment[]::new));
    String keyword = list.toString().contains(" step.") ? "WITH RECURSIVE" : "WITH";
    return fill("{}{}", fill("{} {} ", keyword, list).makeOptional(), body);
  }

  private Relation generateCommonTable(String name, Scope scope) {
    if (choices.drawChance(75)) {
      return generateRelation(scope, List.of());
    }
    List<ValueKind> kinds = List.of(ValueKind.INT);
    if (choices.drawChance(60)) {
      FromItem edges = fromClauses.generateFrom(scope, 1);
      Scope inner = scope.withColumns(edges.columns());
      Fragment walk =
          fill(
              "SELECT c0::bigint, 0 AS c1 FROM ({} ORDER BY 1 LIMIT 4) seed {} SELECT ({})::bigint, step.c1 + 1"
                  + " FROM {} step {}JOIN {} ON step.c0 = {}{} WHERE step.c1 < {}",
              fill("SELECT * FROM ({}) seeds", generateRelation(scope, kinds).sql()),
              choices.pickText("UNION", "UNION ALL"),
              expressions.generateLeaf(inner, ValueKind.INT),
              name,
              choices.pickText("", "", "LEFT "),
              edges.sql(),
              expressions.generateLeaf(inner, ValueKind.INT),
              choices.drawChance(30)
                  ? fill(" AND {}", expressions.generatePredicate(inner.restrictToOwnColumns()))
                      .makeOptional()
                  : Fragment.EMPTY,
              choices.drawInt(1, 3));
      return new Relation(walk, List.of(ValueKind.INT, ValueKind.INT));
    }
    Fragment sql =
        fill(
            "SELECT c0::bigint FROM ({}) seed UNION SELECT edge.c1 FROM {} step JOIN ({}) edge"
                + " ON step.c0 = edge.c0",
            generateRelation(scope, kinds).sql(),
            name,
            generateRelation(scope, List.of(ValueKind.INT, ValueKind.INT)).sql());
    return new Relation(sql, kinds);
  }

  /** Empty {@code kinds} leave the choice of columns open. */
  private Relation generateRelation(Scope scope, List<ValueKind> kinds) {
    return generateBody(scope, kinds, choices.pickItem(List.of(1, 1, 1, 2, 2)));
  }

  private Relation generateBody(Scope scope, List<ValueKind> requiredKinds, int itemCount) {
    FromItem from = fromClauses.generateFrom(scope, itemCount);
    Scope inner = scope.withColumns(from.columns());
    List<ValueKind> kinds = new ArrayList<>(requiredKinds);
    for (int count = requiredKinds.isEmpty() ? choices.drawInt(1, 4) : 0; count > 0; count--) {
      kinds.add(choices.drawChance(12) ? ValueKind.NUMERIC : expressions.pickKind(inner));
    }
    Fragment rows = fill("FROM {}{}", from.sql(), generateWhere(inner));
    int form = choices.drawInt(0, 99);
    boolean isOrdered = choices.drawChance(22);
    if (form < 3 && (requiredKinds.isEmpty() || requiredKinds.equals(List.of(ValueKind.INT)))) {
      return new Relation(generateUnorderedRows(rows), List.of(ValueKind.INT));
    }
    if (form < 33) {
      Fragment select = generateGroupedSelect(inner, kinds, from, rows, isOrdered);
      if (!isOrdered && choices.drawChance(10)) {
        return new Relation(generateSetOperation(select, scope, kinds), kinds);
      }
      return new Relation(isOrdered ? appendOrder(select, inner, kinds, false) : select, kinds);
    }
    List<Fragment> items = new ArrayList<>();
    for (ValueKind kind : kinds) {
      Fragment item =
          form < 41 && AggregateGenerator.canProduce(kind) && choices.drawChance(50)
              ? aggregates.generateWindowCall(inner.restrictToOwnColumns(), kind)
              : expressions.generateValue(inner, kind);
      items.add(
          isOrdered || form >= 93 || (form >= 41 && form < 45) ? kind.normalizeValue(item) : item);
    }
    Fragment list = formatItems(items, kinds);
    Fragment select = fill("SELECT {} {}", list, rows);
    Fragment sql;
    if (form >= 97) {
      sql =
          fill(
              "SELECT DISTINCT ON (1) {} {} ORDER BY {}", list, rows, formatSortKeys(kinds.size()));
    } else if (form >= 93) {
      sql = generateTopPerGroup(select, kinds).withReductions(select);
    } else if (form >= 87) {
      sql =
          normalizeColumns(fill("SELECT DISTINCT {} {}", list, rows), kinds).withReductions(select);
    } else if (form >= 75) {
      sql = generateSetOperation(select, scope, kinds);
    } else if (form >= 41 && form < 45) {
      sql = generatePositionalWindow(select, kinds).withReductions(select);
    } else if (form >= 45 && form < 47 && kinds.getFirst() == ValueKind.INT && !isOrdered) {
      items.set(0, fill("generate_series(1, {} % 3)", items.getFirst()));
      sql = fill("SELECT {} {}", formatItems(items, kinds), rows).withReductions(select);
    } else {
      sql = isOrdered ? appendOrder(select, inner, kinds, true) : select;
    }
    return new Relation(sql, kinds);
  }

  /** Returns one integer column that does not depend on which rows come first. */
  private Fragment generateUnorderedRows(Fragment rows) {
    int count = choices.pickItem(List.of(0, 1, 2, 5, 30, 1100));
    return switch (choices.drawInt(0, 3)) {
      case 0 ->
          fill("SELECT 1 AS c0 {} LIMIT {}{}", rows, count, choices.pickText("", " OFFSET 2"));
      case 1 -> fill("SELECT row_number() OVER () AS c0 {}", rows);
      case 2 -> fill("SELECT count(*) OVER () AS c0 {} LIMIT {}", rows, count);
      default ->
          fill(
              "SELECT c0 FROM (SELECT row_number() OVER () AS c0 {}) numbered WHERE c0 {} {}",
              rows,
              choices.pickText("<=", "=", ">"),
              count);
    };
  }

  /**
   * Replaces the last column with a call that depends on row positions. The select list must be
   * normalized.
   */
  private Fragment generatePositionalWindow(Fragment select, List<ValueKind> kinds) {
    FromItem rows = fromClauses.nameRelation("({})", new Relation(select, kinds));
    List<Fragment> columns =
        rows.columns().stream().map(column -> Fragment.of(column.sql())).toList();
    List<Fragment> items = new ArrayList<>(columns);
    Fragment partition =
        choices.drawChance(70) ? fill("PARTITION BY {} ", columns.getFirst()) : Fragment.EMPTY;
    items.set(
        items.size() - 1,
        aggregates.generatePositionalCall(
            columns.getLast(),
            kinds.getLast(),
            partition.makeOptional(),
            Fragment.join(choices.pickText(", ", " DESC, "), columns)));
    return fill("SELECT {} FROM {}", formatItems(items, kinds), rows.sql());
  }

  private Relation generateSingleRow(Scope scope, List<ValueKind> kinds) {
    FromItem from = fromClauses.generateFrom(scope, choices.drawChance(80) ? 1 : 2);
    Scope inner = scope.withColumns(from.columns());
    ValueKind kind = kinds.getFirst();
    boolean isAggregate = AggregateGenerator.canProduce(kind) && choices.drawChance(70);
    Fragment item =
        isAggregate
            ? aggregates.generateCall(inner.restrictToOwnColumns(), kind, Fragment.EMPTY)
            : kind.normalizeValue(expressions.generateValue(inner, kind));
    // Without a LIMIT, the reference may refuse a second row, and the query is skipped.
    Fragment suffix =
        isAggregate || (!scope.outerColumns().isEmpty() && choices.drawChance(8))
            ? Fragment.EMPTY
            : fill(" ORDER BY {} LIMIT 1", formatSortKeys(1));
    return new Relation(
        fill("SELECT {} FROM {}{}{}", item, from.sql(), generateWhere(inner), suffix), kinds);
  }

  private Fragment generateWhere(Scope scope) {
    List<Fragment> conditions = new ArrayList<>();
    if (!scope.outerColumns().isEmpty()) {
      Fragment equality =
          expressions.generateEquality(scope.outerColumns(), scope.columns(), false);
      conditions.add(
          choices.drawChance(8)
              ? fill(
                      "({} OR {})",
                      equality,
                      expressions.generateEquality(scope.outerColumns(), scope.columns(), false))
                  .withReductions(equality)
              : equality);
    }
    while (conditions.size() < 3 && choices.drawChance(conditions.isEmpty() ? 62 : 22)) {
      conditions.add(expressions.generatePredicate(scope));
    }
    return conditions.isEmpty()
        ? Fragment.EMPTY
        : fill(
                " WHERE {}",
                Fragment.join(" AND ", conditions)
                    .withReductions(conditions.toArray(Fragment[]::new)))
            .makeOptional();
  }

  private Fragment generateGroupedSelect(
      Scope scope, List<ValueKind> kinds, FromItem from, Fragment rows, boolean isOrdered) {
    Scope own = scope.restrictToOwnColumns();
    boolean groupsByKey = !from.keyedColumns().isEmpty() && choices.drawChance(25);
    List<Fragment> keys = new ArrayList<>();
    if (groupsByKey) {
      keys.add(Fragment.of(from.keyedColumns().getFirst().sql()));
    }
    List<Fragment> items = new ArrayList<>();
    for (ValueKind kind : kinds) {
      Fragment item;
      if (AggregateGenerator.canProduce(kind) && choices.drawChance(items.isEmpty() ? 35 : 70)) {
        item = aggregates.generateCall(own, kind, Fragment.EMPTY);
      } else if (groupsByKey) {
        item = expressions.generateLeaf(own.withColumns(from.keyedColumns()), kind);
      } else {
        // Each occurrence of a parameter is another one, which GROUP BY would not match.
        Fragment key = expressions.generateValue(choices.drawChance(70) ? own : scope, kind);
        if (key.toString().contains(SettingsSession.PARAMETER_MARKER)) {
          key = Fragment.of(key.toString().replace(SettingsSession.PARAMETER_MARKER, ""));
        }
        keys.add(key);
        item = kind.normalizeValue(Fragment.of(key.toString()));
      }
      items.add(isOrdered ? kind.normalizeValue(item) : item);
    }
    if (choices.drawChance(15)) {
      keys.add(expressions.generateLeaf(own, expressions.pickKind(own)));
    }
    // Before version 18, PostgreSQL's own answer for other keys in grouping sets varies by plan,
    // and it may not sort by a key that a condition equates with a constant or another key.
    boolean hasPlainKeys = keys.stream().allMatch(key -> key.toString().matches("a\\d+\\.\\w+"));
    boolean mayOmitSortKey = isOrdered && !rows.toString().matches("FROM t\\d+ a\\d+");
    String grouping =
        groupsByKey || mayOmitSortKey || !hasPlainKeys || choices.drawChance(72)
            ? "{}"
            : choices.pickText("ROLLUP ({})", "CUBE ({})", "GROUPING SETS ({}, ())");
    int integerIndex = kinds.lastIndexOf(ValueKind.INT);
    if (!grouping.equals("{}") && !keys.isEmpty() && integerIndex >= 0 && choices.drawChance(30)) {
      items.set(integerIndex, fill("grouping({})", choices.pickItem(keys)));
    }
    Fragment keyList = Fragment.join(", ", keys).withReductions(keys.toArray(Fragment[]::new));
    Fragment groupBy =
        keys.isEmpty()
            ? Fragment.EMPTY
            : fill(" GROUP BY {}", fill(grouping, keyList).withReductions(keyList));
    Fragment having =
        choices.drawChance(20)
            ? fill(
                    " HAVING {} {} {}",
                    aggregates.generateCall(own, ValueKind.INT, Fragment.EMPTY),
                    choices.pickText(">", "<", "=", "<>"),
                    scope.subqueryDepth() > 0 && choices.drawChance(25)
                        ? fill(
                            "({})",
                            generateSingleRow(scope.enterSubquery(false), List.of(ValueKind.INT))
                                .sql())
                        : choices.drawInt(0, 3))
                .makeOptional()
            : Fragment.EMPTY;
    return fill("SELECT {} {}{}{}", formatItems(items, kinds), rows, groupBy, having);
  }

  /** Keeps the first rows for each value of column 0. The select list must be normalized. */
  private Fragment generateTopPerGroup(Fragment select, List<ValueKind> kinds) {
    FromItem rows = fromClauses.nameRelation("({})", new Relation(select, kinds));
    List<Fragment> columns =
        rows.columns().stream().map(column -> Fragment.of(column.sql())).toList();
    String function = choices.pickText("row_number", "row_number", "rank", "dense_rank");
    Fragment ranked =
        fill(
            "SELECT *, {}() OVER (PARTITION BY {} ORDER BY {}{}) AS position FROM {}",
            function,
            columns.getFirst(),
            function.equals("row_number") ? Fragment.join(", ", columns) : columns.getLast(),
            choices.pickText("", " DESC"),
            rows.sql());
    FromItem outer = fromClauses.nameRelation("({})", new Relation(ranked, kinds));
    return fill(
        "SELECT {} FROM {} WHERE position {} {}",
        formatItems(
            outer.columns().stream().map(column -> Fragment.of(column.sql())).toList(), kinds),
        outer.sql(),
        choices.pickText("<=", "<=", "<", "=", ">"),
        choices.drawInt(1, 3));
  }

  private Fragment generateSetOperation(Fragment left, Scope scope, List<ValueKind> kinds) {
    Fragment right = generateRelation(scope, kinds).sql();
    String operator =
        choices.pickText(
            "UNION ALL",
            "UNION ALL",
            "UNION",
            "INTERSECT",
            "INTERSECT ALL",
            "EXCEPT",
            "EXCEPT ALL");
    Fragment union = fill("({}) {} ({})", left, operator, right);
    boolean isOrdered = choices.drawChance(20);
    Fragment sql =
        operator.equals("UNION ALL") && !isOrdered ? union : normalizeColumns(union, kinds);
    return (isOrdered ? appendOrder(sql, scope, kinds, false) : sql).withReductions(left, right);
  }

  /** The select list must be normalized, so that rows that tie on every column are identical. */
  private Fragment appendOrder(
      Fragment select, Scope scope, List<ValueKind> kinds, boolean allowsHiddenKey) {
    int count = choices.pickItem(List.of(0, 1, 1, 2, 3, 5, 5, 10, 10, 200));
    if (choices.drawChance(12)) {
      return fill("{} ORDER BY {} FETCH FIRST {} ROWS WITH TIES", select, formatSortKeys(1), count)
          .withReductions(select);
    }
    Fragment hiddenKey =
        allowsHiddenKey && choices.drawChance(40)
            ? fill("{} DESC, ", expressions.generateLeaf(scope, expressions.pickKind(scope)))
            : Fragment.EMPTY;
    return fill(
            "{} ORDER BY {}{}{}{}",
            select,
            hiddenKey.makeOptional(),
            formatSortKeys(kinds.size()),
            Fragment.of(choices.drawChance(80) ? " LIMIT " + count : "").makeOptional(),
            Fragment.of(choices.drawChance(25) ? " OFFSET " + choices.drawInt(0, 3) : "")
                .makeOptional())
        .withReductions(select);
  }

  private Fragment formatSortKeys(int columnCount) {
    List<Fragment> keys = new ArrayList<>();
    for (int position = 1; position <= columnCount; position++) {
      String direction = choices.pickText("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST");
      keys.add(fill("{}{}", position, Fragment.of(direction).makeOptional()));
    }
    return Fragment.join(", ", keys);
  }

  /** Picks one text for each value that DISTINCT or a set operation chose among equal ones. */
  private Fragment normalizeColumns(Fragment query, List<ValueKind> kinds) {
    if (kinds.stream().noneMatch(ValueKind::isAmbiguous)) {
      return query;
    }
    FromItem from = fromClauses.nameRelation("({})", new Relation(query, kinds));
    List<Fragment> items =
        from.columns().stream()
            .map(column -> column.kind().normalizeValue(Fragment.of(column.sql())))
            .toList();
    return fill("SELECT {} FROM {}", formatItems(items, kinds), from.sql());
  }

  /** An item shrinks to a constant, which keeps the positions that ORDER BY refers to. */
  private static Fragment formatItems(List<Fragment> items, List<ValueKind> kinds) {
    List<Fragment> namedItems = new ArrayList<>();
    for (int index = 0; index < items.size(); index++) {
      String type = ColumnType.listTypes(kinds.get(index)).getFirst().typeName();
      Fragment item =
          items.get(index).withReductions(Fragment.of("0"), Fragment.of("NULL::" + type));
      namedItems.add(fill("{} AS c{}", item, index));
    }
    return Fragment.join(", ", namedItems);
  }
}
