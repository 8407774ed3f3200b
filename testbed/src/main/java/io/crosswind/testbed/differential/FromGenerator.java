package io.crosswind.testbed.differential;

import static io.crosswind.testbed.differential.Fragment.fill;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates FROM clauses: joins of tables, common table expressions and subqueries. */
final class FromGenerator {
  private final Choices choices;
  private final List<TestTable> tables;
  private final ExpressionGenerator expressions;
  private final Function<Scope, Relation> subqueries;
  private final List<Relation> commonTables = new ArrayList<>();
  private final boolean hasLargeTables;

  /** Uncorrelated subqueries, which a later FROM clause may repeat. */
  private final List<Relation> earlierSubqueries = new ArrayList<>();

  private @Nullable TestTable lastTable;
  private int aliasCount;

  /** A query or the name of one. Its columns are named c0, c1 and so on. */
  record Relation(Fragment sql, List<ValueKind> kinds) {}

  /**
   * A FROM item.
   *
   * @param keyedColumns the columns of a table with a primary key, key first; or empty
   */
  record FromItem(Fragment sql, List<Scope.Variable> columns, List<Scope.Variable> keyedColumns) {}

  FromGenerator(
      Choices choices,
      List<TestTable> tables,
      ExpressionGenerator expressions,
      Function<Scope, Relation> subqueries) {
    this.choices = choices;
    this.tables = tables;
    hasLargeTables = tables.stream().anyMatch(TestTable::isLarge);
    this.expressions = expressions;
    this.subqueries = subqueries;
  }

  void addCommonTable(String name, List<ValueKind> kinds) {
    commonTables.add(new Relation(Fragment.of(name), kinds));
  }

  FromItem generateFrom(Scope scope, int itemCount) {
    FromItem left = generateItem(scope);
    for (int remaining = itemCount - 1; remaining > 0; remaining--) {
      String type =
          choices.pickText("", "", "", "", "", "", "LEFT ", "LEFT ", "LEFT ", "RIGHT ", "FULL ");
      FromItem right;
      if (remaining > 1 && choices.drawChance(20)) {
        FromItem nested = generateFrom(scope, 2);
        right = new FromItem(fill("({})", nested.sql()), nested.columns(), nested.keyedColumns());
        remaining--;
      } else if (scope.subqueryDepth() > 0
          && (type.isEmpty() || type.equals("LEFT "))
          && choices.drawChance(12)) {
        Relation query = subqueries.apply(scope.withColumns(left.columns()).enterSubquery(true));
        right = nameRelation("LATERAL ({})", query);
        left = joinItems(left, type, right, Fragment.of("true"));
        continue;
      } else if ((type.isEmpty() || type.equals("LEFT ")) && choices.drawChance(5)) {
        right = generateFunctionScan(scope.withColumns(left.columns()).restrictToOwnColumns());
        left =
            joinItems(
                left,
                type,
                right,
                choices.drawChance(60)
                    ? Fragment.of("true")
                    : expressions.generatePredicate(scope.withColumns(listColumns(left, right))));
        continue;
      } else {
        right = generateItem(scope);
      }
      if (remaining == itemCount - 1
          && hasOneColumn(left, "k")
          && hasOneColumn(right, "k")
          && choices.drawChance(18)) {
        left = joinUsing(left, choices.drawChance(25) ? "FULL " : type, right);
        continue;
      }
      left = joinItems(left, type, right, generateCondition(scope, left, right, type));
    }
    return left;
  }

  private static boolean hasOneColumn(FromItem item, String name) {
    return item.columns().stream().filter(column -> column.sql().endsWith("." + name)).count() == 1;
  }

  private FromItem joinUsing(FromItem left, String type, FromItem right) {
    String alias = "a" + aliasCount++;
    String name = choices.pickText("id", "k");
    Fragment sql =
        fill(
            "{} {}JOIN {} USING ({}{}) AS {}",
            left.sql(),
            Fragment.of(type).makeOptional(),
            right.sql(),
            name,
            choices.pickText("", "", ", g", ", region"),
            alias);
    List<Scope.Variable> columns = new ArrayList<>(listColumns(left, right));
    columns.addAll(
        Collections.nCopies(10, new Scope.Variable(alias + "." + name, ValueKind.INT, true)));
    return new FromItem(sql.withReductions(left.sql(), right.sql()), columns, List.of());
  }

  /** Returns a function or a VALUES list whose arguments may be columns of {@code scope}. */
  private FromItem generateFunctionScan(Scope scope) {
    Fragment integer = expressions.generateLeaf(scope, ValueKind.INT);
    ValueKind kind = expressions.pickKind(scope);
    String alias = "a" + aliasCount++;
    int form = choices.drawInt(0, 5);
    if (form == 0 || (form == 1 && kind == ValueKind.ARRAY)) {
      Fragment call =
          fill(
              "unnest({}) WITH ORDINALITY {}(c0, c1)",
              expressions.generateLeaf(scope, ValueKind.ARRAY),
              alias);
      return createItem(call, alias, List.of(ValueKind.INT, ValueKind.INT));
    }
    if (form <= 3) {
      List<Fragment> values =
          Stream.generate(() -> expressions.generateLeaf(scope, kind))
              .limit(choices.drawInt(1, 4))
              .toList();
      Fragment list =
          form == 1
              ? fill("unnest(ARRAY[{}]) {}(c0)", Fragment.join(", ", values), alias)
              : fill("LATERAL (VALUES ({})) {}(c0)", Fragment.join("), (", values), alias);
      return createItem(list, alias, List.of(kind));
    }
    if (form == 4) {
      Fragment days =
          fill(
              "generate_series(timestamptz '2024-03-09', timestamptz '2024-03-11', interval '{}') {}(c0)",
              choices.pickText("1 day", "12 hours"),
              alias);
      return createItem(days, alias, List.of(ValueKind.TIMESTAMPTZ));
    }
    return createItem(
        fill(
            "generate_series({} % 1000, {} % 1000 + {}) {}(c0)",
            integer, integer, choices.drawInt(-1, 3), alias),
        alias,
        List.of(ValueKind.INT));
  }

  private static FromItem createItem(Fragment sql, String alias, List<ValueKind> kinds) {
    List<Scope.Variable> columns =
        IntStream.range(0, kinds.size())
            .mapToObj(index -> new Scope.Variable(alias + ".c" + index, kinds.get(index), true))
            .toList();
    return new FromItem(sql, columns, List.of());
  }

  FromItem nameRelation(String template, Relation relation) {
    String alias = "a" + aliasCount++;
    return createItem(fill(template + " {}", relation.sql(), alias), alias, relation.kinds());
  }

  private Fragment generateCondition(Scope scope, FromItem left, FromItem right, String type) {
    boolean isFull = type.equals("FULL ");
    if (!isFull && !hasLargeTables && choices.drawChance(5)) {
      return choices.drawChance(50)
          ? Fragment.of("true")
          : expressions.generatePredicate(scope.withColumns(left.columns()));
    }
    Fragment equality = expressions.generateEquality(left.columns(), right.columns(), isFull);
    if (choices.drawChance(65)) {
      return equality.withReductions(Fragment.of("true"));
    }
    if (!isFull && choices.drawChance(15)) {
      Fragment other = expressions.generateEquality(left.columns(), right.columns(), false);
      return fill("({} OR {})", equality, other).withReductions(equality, other);
    }
    Fragment extra =
        choices.drawChance(30)
            ? expressions.generateEquality(left.columns(), right.columns(), false)
            : expressions.generatePredicate(scope.withColumns(listColumns(left, right)));
    return fill(
            "{} {} {}",
            equality,
            isFull || hasLargeTables || choices.drawChance(88) ? "AND" : "OR",
            extra)
        .withReductions(equality, extra);
  }

  private static FromItem joinItems(
      FromItem left, String type, FromItem right, Fragment condition) {
    Fragment sql =
        fill(
            "{} {}JOIN {} ON {}",
            left.sql(),
            Fragment.of(type).makeOptional(),
            right.sql(),
            condition);
    return new FromItem(
        sql.withReductions(left.sql(), right.sql()),
        listColumns(left, right),
        left.keyedColumns().isEmpty() ? right.keyedColumns() : left.keyedColumns());
  }

  static List<Scope.Variable> listColumns(FromItem left, FromItem right) {
    return Stream.concat(left.columns().stream(), right.columns().stream()).toList();
  }

  private FromItem generateItem(Scope scope) {
    if (!commonTables.isEmpty() && choices.drawChance(40)) {
      return nameRelation("{}", choices.pickItem(commonTables));
    }
    if (!earlierSubqueries.isEmpty() && choices.drawChance(15)) {
      return nameRelation("({})", choices.pickItem(earlierSubqueries));
    }
    if (scope.subqueryDepth() > 0 && choices.drawChance(22)) {
      Scope inner = scope.enterSubquery(choices.drawChance(15));
      Relation subquery = subqueries.apply(inner);
      if (inner.outerColumns().isEmpty()) {
        earlierSubqueries.add(subquery);
      }
      return nameRelation("({})", subquery);
    }
    if (choices.drawChance(4)) {
      return generateFunctionScan(new Scope(List.of(), List.of(), 0));
    }
    if (choices.drawChance(4)) {
      String rows =
          choices.pickText(
              "SELECT * FROM generate_series(0, 3) series(c0)",
              "SELECT * FROM (VALUES (1), (1), (NULL), (2)) list(c0)",
              "SELECT unnest(ARRAY[2, 3]) AS c0",
              "SELECT 1 AS c0",
              "SELECT 2 AS c0 WHERE false");
      return nameRelation("({})", new Relation(Fragment.of(rows), List.of(ValueKind.INT)));
    }
    TestTable table =
        lastTable != null && choices.drawChance(12) ? lastTable : choices.pickItem(tables);
    lastTable = table;
    String alias = "a" + aliasCount++;
    List<Scope.Variable> columns =
        table.columns().stream()
            .map(column ->
                new Scope.Variable(
                    alias + "." + TestTable.quoteName(column.name()),
                    column.type().kind(),
                    column.type().isKey() || !table.isLarge()))
            .toList();
    if (choices.drawChance(4)) {
      var wholeRow =
          new Scope.Variable("md5(to_jsonb(" + alias + ".*)::text)", ValueKind.TEXT, true);
      return new FromItem(
          Fragment.of(TestTable.quoteName(table.name()) + " " + alias),
          Stream.concat(columns.stream(), Stream.of(wholeRow)).toList(),
          List.of());
    }
    return new FromItem(
        Fragment.of(TestTable.quoteName(table.name()) + " " + alias),
        columns,
        table.hasGlobalKey() ? columns : List.of());
  }
}
