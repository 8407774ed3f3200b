package io.crosswind.testbed.differential;

import static io.crosswind.testbed.differential.Fragment.fill;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Generates scalar expressions and predicates that cannot fail at run time. */
final class ExpressionGenerator {
  private static final Pattern ARGUMENT = Pattern.compile("\\{([A-Z]+)}");
  private static final Map<ValueKind, String> RANGE_STEPS =
      Map.of(
          ValueKind.INT,
          "2",
          ValueKind.NUMERIC,
          "1.5",
          ValueKind.DATE,
          "1",
          ValueKind.TIMESTAMP,
          "interval '1 day'",
          ValueKind.TIMESTAMPTZ,
          "interval '1 day'");
  private static final Fragment TRUE = Fragment.of("true");

  private final Choices choices;
  private final Subqueries subqueries;

  /** Queries of plain columns and equijoins qualify for the most rewrites. */
  private final boolean isPlain;

  private final boolean readsLargeTables;
  private final boolean bindsParameters;

  /** Earlier expressions, which a later one with the same columns may repeat. */
  private final Map<Map.Entry<Scope, ValueKind>, Fragment> earlierValues = new HashMap<>();

  /** Generates the queries inside expressions. */
  interface Subqueries {
    Fragment generateSubquery(Scope scope, List<ValueKind> kinds, boolean isSingleRow);
  }

  ExpressionGenerator(Choices choices, boolean readsLargeTables, Subqueries subqueries) {
    this.readsLargeTables = readsLargeTables;
    bindsParameters = choices.drawChance(12);
    this.choices = choices;
    this.subqueries = subqueries;
    isPlain = choices.drawChance(45);
  }

  /** Returns the kind of a random column, so that expressions of that kind read data. */
  ValueKind pickKind(Scope scope) {
    return scope.columns().isEmpty() || choices.drawChance(5)
        ? choices.pickItem(List.of(ValueKind.values()))
        : choices.pickItem(scope.columns()).kind();
  }

  Fragment generateValue(Scope scope, ValueKind kind) {
    Fragment earlier = earlierValues.get(Map.entry(scope, kind));
    if (earlier != null && choices.drawChance(30)) {
      return earlier;
    }
    Fragment value = generateNewValue(scope, kind);
    if (!value.children().isEmpty()) {
      earlierValues.put(Map.entry(scope, kind), value);
    }
    return value;
  }

  private Fragment generateNewValue(Scope scope, ValueKind kind) {
    Fragment leaf = generateLeaf(scope, kind);
    if (scope.subqueryDepth() > 0 && choices.drawChance(4)) {
      return generateScalarSubquery(scope, kind).withReductions(leaf);
    }
    if (choices.drawChance(isPlain ? 97 : 72)) {
      return leaf;
    }
    if (kind == ValueKind.BOOL && choices.drawChance(60)) {
      return generatePredicate(scope).withReductions(leaf);
    }
    if (kind == ValueKind.INT && choices.drawChance(8)) {
      return fill("CASE WHEN {} <> 0 THEN 100 / {} END", leaf, leaf).withReductions(leaf);
    }
    int form = choices.drawInt(0, 9);
    if (form == 0 && scope.subqueryDepth() > 0) {
      return generateScalarSubquery(scope, kind).withReductions(leaf);
    }
    if (form <= 5 && !kind.getFunctions().isEmpty()) {
      return generateFunction(scope, kind).withReductions(leaf);
    }
    Fragment other = choices.drawChance(50) ? generateLiteral(kind) : generateValue(scope, kind);
    Fragment value =
        form == 6
            ? fill("CASE WHEN {} THEN {} ELSE {} END", generatePredicate(scope), leaf, other)
            : fill(
                choices.pickText("coalesce", "coalesce", "nullif", "least") + "({}, {})",
                leaf,
                other);
    return value.withReductions(leaf, other);
  }

  Fragment generatePredicate(Scope scope) {
    int form = choices.drawInt(isPlain ? 18 : 0, 99);
    if (form < 20) {
      Fragment left = generatePredicate(scope);
      Fragment right = generatePredicate(scope);
      return fill("({} {} {})", left, choices.pickText("AND", "OR", "OR"), right)
          .withReductions(left, right);
    }
    if (form < 24) {
      Fragment operand = generatePredicate(scope);
      return fill("(NOT {})", operand).withReductions(operand);
    }
    if (form < 46 && scope.subqueryDepth() > 0) {
      return generateSubqueryPredicate(scope).withReductions(TRUE);
    }
    if (form >= 94) {
      return generateFunction(scope, ValueKind.BOOL).withReductions(TRUE);
    }
    return generateComparison(scope).withReductions(TRUE);
  }

  /** Returns a join or correlation condition between two sets of columns. */
  Fragment generateEquality(
      List<Scope.Variable> left, List<Scope.Variable> right, boolean isStrict) {
    if (!readsLargeTables) {
      return generateMatch(left, right, isStrict);
    }
    Fragment match = generateMatch(listKeys(left), listKeys(right), isStrict);
    if (match.equals(TRUE)) {
      match = generateMatch(left, right, true);
    }
    return choices.drawChance(20)
        ? fill("({} AND {})", match, generateMatch(left, right, true)).withReductions(match)
        : match;
  }

  private static List<Scope.Variable> listKeys(List<Scope.Variable> columns) {
    return columns.stream().filter(Scope.Variable::isKey).toList();
  }

  private Fragment generateMatch(
      List<Scope.Variable> left, List<Scope.Variable> right, boolean isStrict) {
    List<Scope.Variable> candidates = choices.shuffleItems(right);
    if (choices.drawChance(25)) {
      // These are the columns that partitions declare.
      candidates.sort(Comparator.comparing(column -> !column.sql().matches(".*\\.(g|region)")));
    }
    for (Scope.Variable first : candidates) {
      List<ValueKind> kinds =
          choices.drawChance(25) ? first.kind().listComparableKinds() : List.of(first.kind());
      List<Scope.Variable> matches =
          left.stream().filter(column -> kinds.contains(column.kind())).toList();
      if (!matches.isEmpty()) {
        String name = first.sql().substring(first.sql().indexOf('.'));
        // Only a join on the same column can be local to the partitions of both tables.
        Scope.Variable second =
            matches.stream()
                .filter(column -> column.sql().endsWith(name) && choices.drawChance(60))
                .findFirst()
                .orElseGet(() -> choices.pickItem(matches));
        if (!isStrict && first.kind() != ValueKind.ARRAY && choices.drawChance(6)) {
          boolean isArrayLeft = choices.drawChance(50);
          Scope.Variable element = isArrayLeft ? second : first;
          return fill(
              "({} = ANY (ARRAY[{}, {}]))",
              (isArrayLeft ? first : second).sql(),
              element.sql(),
              generateLeaf(new Scope(isArrayLeft ? left : right, List.of(), 0), element.kind()));
        }
        String step = RANGE_STEPS.get(second.kind());
        if (!isStrict && step != null && choices.drawChance(7)) {
          String low = second.kind() == ValueKind.INT ? second.sql() + " % 10000" : second.sql();
          return choices.drawChance(50)
              ? fill("({} BETWEEN {} AND {} + {})", first.sql(), low, low, step)
              : fill(
                  "({} > {} - {} AND {} < {} + {})",
                  first.sql(),
                  low,
                  step,
                  first.sql(),
                  low,
                  step);
        }
        String operator =
            isStrict || choices.drawChance(readsLargeTables ? 99 : 90)
                ? "="
                : choices.pickText("IS NOT DISTINCT FROM", "IS NOT DISTINCT FROM", "<", ">=", "<>");
        return fill("({} {} {})", generateKey(second, left), operator, generateKey(first, right));
      }
    }
    return TRUE;
  }

  Fragment generateLiteral(ValueKind kind) {
    List<ColumnType> keyTypes =
        ColumnType.KEY_TYPES.stream().filter(type -> type.kind() == kind).toList();
    ColumnType type =
        choices.pickItem(
            readsLargeTables && !keyTypes.isEmpty() && choices.drawChance(70)
                ? keyTypes
                : ColumnType.listTypes(kind));
    if (type.typeName().equals("small_count")) {
      type = ColumnType.INTEGER;
    }
    List<String> values =
        type.isKey() && choices.drawChance(50) ? type.values().subList(0, 60) : type.values();
    return Fragment.of(
        type.formatLiteral(
            choices.drawChance(4) ? null : choices.pickItem(values),
            bindsParameters && choices.drawChance(60)));
  }

  Fragment generateLeaf(Scope scope, ValueKind kind) {
    List<Scope.Variable> columns =
        !scope.outerColumns().isEmpty() && choices.drawChance(12)
            ? scope.outerColumns()
            : scope.columns();
    List<Scope.Variable> matches =
        columns.stream().filter(column -> column.kind() == kind).toList();
    if (readsLargeTables && !listKeys(matches).isEmpty() && choices.drawChance(50)) {
      matches = listKeys(matches);
    }
    return matches.isEmpty() ? generateLiteral(kind) : Fragment.of(choices.pickItem(matches).sql());
  }

  private Fragment generateKey(Scope.Variable column, List<Scope.Variable> columns) {
    Fragment plain = Fragment.of(column.sql());
    if (choices.drawChance(88)) {
      return plain;
    }
    Fragment key =
        choices.drawChance(50)
            ? fill("coalesce({}, {})", plain, generateLiteral(column.kind()))
            : generateValue(new Scope(columns, List.of(), 0), column.kind());
    return key.withReductions(plain);
  }

  private Fragment generateFunction(Scope scope, ValueKind kind) {
    String template = choices.pickItem(kind.getFunctions());
    Object[] arguments =
        ARGUMENT
            .matcher(template)
            .results()
            .map(match -> generateValue(scope, ValueKind.valueOf(match.group(1))))
            .toArray();
    return fill(ARGUMENT.matcher(template).replaceAll("{}"), arguments);
  }

  private Fragment generateComparison(Scope scope) {
    ValueKind kind = pickKind(scope);
    Fragment value = generateValue(scope, kind);
    if (kind == ValueKind.HSTORE) {
      return fill("({} = {})", value, generateLiteral(kind)); // It has no < operator.
    }
    ValueKind otherKind = pickComparableKind(kind);
    Fragment literal = generateLiteral(otherKind);
    return switch (choices.drawInt(0, 11)) {
      case 10 -> fill("({} = {} OR {} = {})", value, literal, value, generateLiteral(otherKind));
      case 11 ->
          choices.drawChance(50)
              ? fill("({} IN ({}))", value, literal)
              : fill(
                  "({} {} {})",
                  generateValue(new Scope(List.of(), List.of(), 0), kind),
                  pickOperator(),
                  literal);
      case 0, 1 -> fill("({} IS {}NULL)", value, choices.pickText("", "NOT ", "NOT "));
      case 2, 3 ->
          fill(
              "({} {}IN ({}, {}{}))",
              value,
              choices.pickText("", "", "NOT "),
              literal,
              generateLiteral(otherKind),
              fill(", {}", generateLiteral(otherKind)).makeOptional());
      case 4 ->
          fill("({} BETWEEN SYMMETRIC {} AND {})", value, literal, generateLiteral(otherKind));
      case 5 -> fill("({} {} {})", value, pickOperator(), generateValue(scope, otherKind));
      case 6 -> fill("({} IS DISTINCT FROM {})", value, literal);
      default -> fill("({} {} {})", value, pickOperator(), literal);
    };
  }

  private Fragment generateSubqueryPredicate(Scope scope) {
    ValueKind kind = pickKind(scope);
    ValueKind otherKind = pickComparableKind(kind);
    Fragment value = generateValue(scope.restrictToOwnColumns(), kind);
    String negation = choices.pickText("", "", "NOT ");
    int form = choices.drawInt(0, 9);
    if (form < 3) {
      Fragment query = subqueries.generateSubquery(scope.enterSubquery(true), List.of(kind), false);
      return fill("({}EXISTS ({}))", negation, query);
    }
    if (form < 5) {
      return fill("({} {} {})", value, pickOperator(), generateScalarSubquery(scope, otherKind));
    }
    Scope inner = scope.enterSubquery(choices.drawChance(25));
    if (kind != ValueKind.ARRAY && choices.drawChance(8)) {
      return fill(
          "({}{} = ANY (ARRAY({})))",
          negation,
          value,
          subqueries.generateSubquery(inner, List.of(otherKind), false));
    }
    if (form == 5) {
      ValueKind secondKind = pickKind(scope);
      Fragment query = subqueries.generateSubquery(inner, List.of(otherKind, secondKind), false);
      return fill("(({}, {}) {}IN ({}))", value, generateLeaf(scope, secondKind), negation, query);
    }
    String test = form == 6 ? pickOperator() + choices.pickText(" ANY", " ALL") : negation + "IN";
    return fill(
        "({} {} ({}))", value, test, subqueries.generateSubquery(inner, List.of(otherKind), false));
  }

  private Fragment generateScalarSubquery(Scope scope, ValueKind kind) {
    Scope inner = scope.enterSubquery(choices.drawChance(55));
    return fill("({})", subqueries.generateSubquery(inner, List.of(kind), true));
  }

  private ValueKind pickComparableKind(ValueKind kind) {
    return choices.drawChance(20) ? choices.pickItem(kind.listComparableKinds()) : kind;
  }

  private String pickOperator() {
    return choices.pickText("=", "=", "<>", "<", "<=", ">", ">=");
  }
}
