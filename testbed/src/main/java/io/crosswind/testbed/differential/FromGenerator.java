package io.crosswind.testbed.differential;

import static io.crosswind.testbed.differential.Fragment.fill;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates FROM clauses: joins of tables, common table expressions and subqueries. */
final class FromGenerator {
  private final Choices choices;
  private final List<TestTable> tables;
  private final ExpressionGenerator expressions;
  private final Function<Scope, Relation> subqueries;
  private final List<Relation> commonTables = new ArrayList<>();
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
      } else {
        right = generateItem(scope);
      }
      left = joinItems(left, type, right, generateCondition(scope, left, right, type));
    }
    return left;
  }

  FromItem nameRelation(String template, Relation relation) {
    String alias = "a" + aliasCount++;
    List<Scope.Variable> columns =
        IntStream.range(0, relation.kinds().size())
            .mapToObj(
                index -> new Scope.Variable(alias + ".c" + index, relation.kinds().get(index)))
            .toList();
    return new FromItem(fill(template + " {}", relation.sql(), alias), columns, List.of());
  }

  private Fragment generateCondition(Scope scope, FromItem left, FromItem right, String type) {
    boolean isFull = type.equals("FULL ");
    Fragment equality = expressions.generateEquality(left.columns(), right.columns(), isFull);
    if (choices.drawChance(65)) {
      return equality.withReductions(Fragment.of("true"));
    }
    Fragment extra =
        choices.drawChance(30)
            ? expressions.generateEquality(left.columns(), right.columns(), false)
            : expressions.generatePredicate(scope.withColumns(listColumns(left, right)));
    return fill("{} {} {}", equality, isFull || choices.drawChance(88) ? "AND" : "OR", extra)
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
    if (scope.subqueryDepth() > 0 && choices.drawChance(22)) {
      return nameRelation("({})", subqueries.apply(scope.enterSubquery(choices.drawChance(15))));
    }
    if (choices.drawChance(2)) {
      String rows =
          choices.pickText(
              "SELECT * FROM generate_series(0, 3) series(c0)",
              "SELECT * FROM (VALUES (1), (1), (NULL), (2)) list(c0)",
              "SELECT unnest(ARRAY[2, 3]) AS c0");
      return nameRelation("({})", new Relation(Fragment.of(rows), List.of(ValueKind.INT)));
    }
    TestTable table = choices.pickItem(tables);
    String alias = "a" + aliasCount++;
    List<Scope.Variable> columns =
        table.columns().stream()
            .map(column ->
                new Scope.Variable(
                    alias + "." + TestTable.quoteName(column.name()), column.type().kind()))
            .toList();
    return new FromItem(
        Fragment.of(TestTable.quoteName(table.name()) + " " + alias),
        columns,
        table.hasGlobalKey() ? columns : List.of());
  }
}
