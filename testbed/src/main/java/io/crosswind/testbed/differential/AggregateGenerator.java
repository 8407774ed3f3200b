package io.crosswind.testbed.differential;

import static io.crosswind.testbed.differential.Fragment.fill;

/** Generates aggregate and window calls whose result does not depend on the order of rows. */
final class AggregateGenerator {
  private final Choices choices;
  private final ExpressionGenerator expressions;

  AggregateGenerator(Choices choices, ExpressionGenerator expressions) {
    this.choices = choices;
    this.expressions = expressions;
  }

  static boolean canProduce(ValueKind kind) {
    return kind.hasMinAndMax() || kind == ValueKind.BOOL;
  }

  /** {@code window} is an OVER clause, or empty for a plain aggregate. */
  Fragment generateCall(Scope scope, ValueKind kind, Fragment window) {
    boolean isPlain = window.equals(Fragment.EMPTY);
    Fragment filter =
        choices.drawChance(12)
            ? fill(" FILTER (WHERE {})", expressions.generatePredicate(scope)).makeOptional()
            : Fragment.EMPTY;
    Fragment suffix = fill("{}{}", filter, window);
    Fragment value = expressions.generateValue(scope, kind);
    String distinct = isPlain && choices.drawChance(25) ? "DISTINCT " : "";
    if (kind == ValueKind.INT && choices.drawChance(75)) {
      Fragment counted = expressions.generateValue(scope, expressions.pickKind(scope));
      return choices.drawChance(45)
          ? fill("count(*){}", suffix)
          : fill("count({}{}){}", distinct, counted, suffix);
    }
    if (kind == ValueKind.NUMERIC && choices.drawChance(85)) {
      boolean sumsIntegers = choices.drawChance(50);
      Fragment term = sumsIntegers ? expressions.generateValue(scope, ValueKind.INT) : value;
      String function =
          choices.drawChance(85)
              ? choices.pickText("sum", "sum", "avg")
              : choices.pickText("stddev", "stddev_pop", "variance", "var_pop");
      return sumsIntegers || distinct.isEmpty()
          ? fill("{}({}{}){}", function, distinct, term, suffix)
          : kind.normalizeValue(fill("sum(DISTINCT {}){}", term, suffix));
    }
    if (kind == ValueKind.FLOAT && choices.drawChance(60)) {
      // Rounding keeps a later sum of this sum exact.
      return fill("round({}({}){} * 4 + 0)", choices.pickText("sum", "avg"), value, suffix);
    }
    if (kind == ValueKind.BOOL) {
      return fill("{}({}){}", choices.pickText("bool_or", "bool_and"), value, suffix);
    }
    if (kind == ValueKind.TEXT && isPlain && choices.drawChance(20)) {
      Fragment column = expressions.generateLeaf(scope, kind);
      return fill("left(string_agg({}, ',' ORDER BY {}){}, 40)", column, column, suffix);
    }
    if (kind == ValueKind.ARRAY && isPlain && choices.drawChance(60)) {
      Fragment column = expressions.generateLeaf(scope, ValueKind.INT);
      return fill("(array_agg(({} % 9)::integer ORDER BY {}){})[1:4]", column, column, suffix);
    }
    return kind.normalizeValue(fill("{}({}){}", choices.pickText("min", "max"), value, suffix));
  }

  Fragment generateWindowCall(Scope scope, ValueKind kind) {
    Fragment window =
        fill(
            " OVER ({}{})",
            generateWindowClause(scope, "PARTITION BY {} ", 75),
            generateWindowClause(scope, "ORDER BY {}" + choices.pickText("", " DESC"), 60));
    return kind == ValueKind.INT && choices.drawChance(50)
        ? fill("{}(){}", choices.pickText("rank", "dense_rank"), window)
        : generateCall(scope, kind, window);
  }

  private Fragment generateWindowClause(Scope scope, String template, int percent) {
    return choices.drawChance(percent)
        ? fill(template, expressions.generateValue(scope, expressions.pickKind(scope)))
            .makeOptional()
        : Fragment.EMPTY;
  }
}
