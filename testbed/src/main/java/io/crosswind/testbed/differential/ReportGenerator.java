package io.crosswind.testbed.differential;

import static io.crosswind.testbed.differential.Fragment.fill;

import io.crosswind.testbed.differential.FromGenerator.FromItem;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the aggregates over equijoins that a node can run entirely in Java: {@code numeric}
 * arithmetic, date periods, HAVING bounds, join conditions with {@code <>}, and partitions that
 * run-time keys select. Unrestricted random expressions almost never qualify.
 */
record ReportGenerator(
    Choices choices, ExpressionGenerator expressions, FromGenerator fromClauses) {
  private static final int MAX_ARITHMETIC_DEPTH = 2;

  Fragment generateReport() {
    var emptyScope = new Scope(List.of(), List.of(), 0);
    FromItem left = fromClauses.generateFrom(emptyScope, choices.drawInt(1, 2));
    FromItem right = fromClauses.generateFrom(emptyScope, 1);
    Scope scope = emptyScope.withColumns(left.columns());
    Fragment condition = generateCondition(scope, emptyScope.withColumns(right.columns()));
    Fragment rows;
    if (choices.drawChance(30)) {
      String negation = choices.pickText("", "NOT ");
      rows =
          fill(
              "{} WHERE {}EXISTS (SELECT FROM {} WHERE {})",
              left.sql(),
              negation,
              right.sql(),
              condition);
    } else {
      String type = choices.pickText("", "", "LEFT ");
      rows = fill("{} {}JOIN {} ON {}", left.sql(), type, right.sql(), condition);
      scope = scope.withColumns(FromGenerator.listColumns(left, right));
    }
    List<Fragment> conjuncts = new ArrayList<>();
    while (conjuncts.size() < 2 && choices.drawChance(55)) {
      conjuncts.add(
          fill(
              "{} {} {}",
              generateAggregate(scope),
              choices.pickText(">", ">=", "=", "<", "<="),
              choices.pickText("0", "1", "2", "3", "1.5", "-1", "1e20")));
    }
    return fill(
        "SELECT {}, {}, {} FROM {} GROUP BY 1{}",
        generateKey(scope),
        generateAggregate(scope),
        generateAggregate(scope).withReductions(Fragment.of("0")),
        rows,
        conjuncts.isEmpty()
            ? Fragment.EMPTY
            : fill(" HAVING {}", Fragment.join(" AND ", conjuncts)).makeOptional());
  }

  private Fragment generateCondition(Scope left, Scope right) {
    Fragment equality =
        choices.drawChance(50)
            ? generateComparison(left, "=", right, ValueKind.INT)
            : generatePartitionEquality(left, right);
    return choices.drawChance(50)
        ? equality
        : fill(
                "{} AND {}",
                equality,
                generateComparison(left, "<>", right, expressions.pickKind(right)))
            .withReductions(equality);
  }

  /** Few rows of {@code right} have few keys, which leave some partitions of {@code left} empty. */
  private Fragment generatePartitionEquality(Scope left, Scope right) {
    String name = choices.pickText("g", "region");
    return fill(
        "{} = {} AND {} = {}",
        findColumn(left, name),
        findColumn(right, name),
        findColumn(right, "id"),
        choices.drawInt(0, 3));
  }

  /** Returns NULL if {@code scope} has no column {@code name}. */
  private static String findColumn(Scope scope, String name) {
    return scope.columns().stream()
        .map(Scope.Variable::sql)
        .filter(sql -> sql.endsWith("." + name))
        .findFirst()
        .orElse("NULL");
  }

  private Fragment generateComparison(Scope left, String operator, Scope right, ValueKind kind) {
    return fill(
        "{} {} {}",
        expressions.generateLeaf(left, kind),
        operator,
        expressions.generateLeaf(right, kind));
  }

  private Fragment generateKey(Scope scope) {
    ValueKind kind = expressions.pickKind(scope);
    Fragment column = expressions.generateLeaf(scope, kind);
    if (kind == ValueKind.DATE || kind == ValueKind.TIMESTAMP || kind == ValueKind.TIMESTAMPTZ) {
      return fill(
          choices.pickText("extract({} FROM {})", "date_trunc('{}', {})", "date_part('{}', {})"),
          choices.pickText("year", "quarter", "month"),
          column);
    }
    return kind.normalizeValue(column);
  }

  private Fragment generateAggregate(Scope scope) {
    Fragment integer = expressions.generateLeaf(scope, ValueKind.INT);
    return switch (choices.drawInt(0, 5)) {
      case 0 -> Fragment.of("count(*)");
      case 1 -> fill("{}({})", choices.pickText("count", "sum", "min", "max"), integer);
      default ->
          fill(
              "{}({})",
              choices.pickText("sum", "sum", "avg"),
              generateArithmetic(scope, MAX_ARITHMETIC_DEPTH));
    };
  }

  private Fragment generateArithmetic(Scope scope, int depth) {
    if (depth == 0 || choices.drawChance(25)) {
      return choices.drawChance(70)
          ? expressions.generateLeaf(scope, ValueKind.NUMERIC)
          : fill("{}::numeric", expressions.generateLeaf(scope, ValueKind.INT));
    }
    Fragment left = generateArithmetic(scope, depth - 1);
    Fragment right = generateArithmetic(scope, depth - 1);
    return fill("({} {} {})", left, choices.pickText("+", "-", "*"), right)
        .withReductions(left, right);
  }
}
