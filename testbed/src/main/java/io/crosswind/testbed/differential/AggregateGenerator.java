package io.crosswind.testbed.differential;

import static io.crosswind.testbed.differential.Fragment.fill;

import java.util.List;

/** Generates aggregate and window calls whose result does not depend on the order of rows. */
final class AggregateGenerator {
  /** Frames that treat peers alike. */
  private static final List<String> PEER_FRAMES =
      List.of(
          "",
          "",
          "",
          "",
          " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
          " GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE GROUP",
          " ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING");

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
    if (kind == ValueKind.INT && choices.drawChance(15)) {
      return fill("{}(({})::bigint){}", choices.pickText("bit_or", "bit_and"), value, suffix);
    }
    if (isPlain && kind != ValueKind.BOOL && choices.drawChance(6)) {
      return kind.normalizeValue(
          fill(
              "{} WITHIN GROUP (ORDER BY {}{}){}",
              choices.pickText("percentile_disc(0.5)", "percentile_disc(0.9)", "mode()"),
              value,
              choices.pickText("", " DESC"),
              suffix));
    }
    if (kind == ValueKind.INTERVAL && choices.drawChance(60)) {
      return fill("{}({}){}", choices.pickText("sum", "avg"), value, suffix);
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
    Fragment partition = generateWindowClause(scope, "PARTITION BY {} ", 70);
    if (choices.drawChance(20)) {
      // Rows that tie have the same argument, so their order cannot matter.
      Fragment value = kind.normalizeValue(expressions.generateLeaf(scope, kind));
      return kind.normalizeValue(
          fill(
              "{}({}) OVER ({}ORDER BY {}{})",
              choices.pickText("first_value", "last_value"),
              value,
              partition,
              value,
              pickDirection()));
    }
    Fragment order =
        generateWindowClause(
            scope, "ORDER BY {}" + pickDirection() + choices.pickItem(PEER_FRAMES), 55);
    Fragment window = fill(" OVER ({}{})", partition, order);
    return kind == ValueKind.INT && choices.drawChance(50)
        ? fill("{}(){}", choices.pickText("rank", "dense_rank"), window)
        : generateCall(scope, kind, window);
  }

  /** Returns a window call that is determined only if {@code order} has all the output columns. */
  Fragment generatePositionalCall(
      Fragment value, ValueKind kind, Fragment partition, Fragment order) {
    String frame =
        choices.pickText(
            "ROWS 1 PRECEDING",
            "ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING",
            "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
            "ROWS UNBOUNDED PRECEDING");
    if (kind == ValueKind.INT && choices.drawChance(50)) {
      return fill(
          "{} OVER ({}ORDER BY {} {})",
          choices.pickText("row_number()", "ntile(3)", "count(*)"),
          partition,
          order,
          frame);
    }
    String function =
        kind == ValueKind.NUMERIC && choices.drawChance(50)
            ? "sum({})"
            : choices.pickText(
                "lag({})",
                "lead({})",
                "lag({}, 2)",
                "first_value({})",
                "last_value({})",
                "nth_value({}, 2)");
    return fill(function + " OVER ({}ORDER BY {} {})", value, partition, order, frame);
  }

  private String pickDirection() {
    return choices.pickText("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST");
  }

  private Fragment generateWindowClause(Scope scope, String template, int percent) {
    return choices.drawChance(percent)
        ? fill(template, expressions.generateValue(scope, expressions.pickKind(scope)))
            .makeOptional()
        : Fragment.EMPTY;
  }
}
