package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.schema.ValueType;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Gives {@code now}, {@code today}, {@code tomorrow} and {@code yesterday} the query's time in a
 * cast from text, which would otherwise read the transaction time of its stage.
 */
final class ClockWords {
  /** A clock word, except in a key of a JSON object. */
  private static final Pattern WORD =
      Pattern.compile("(?i)\\b(now|today|tomorrow|yesterday)\\b(?![^\"]*+\"\\s*:)");

  /** The functions whose arguments after the first are keys or paths. */
  private static final Pattern JSON_KEY_FUNCTION =
      Pattern.compile("jsonb?_((object_field|extract_path)(_text)?|delete(_path|_array)?)");

  /** A name with a period is that of a user's type. */
  private static final Pattern DATE_TYPE =
      Pattern.compile("(date|timestamp|ts(tz)?(multi)?range)[^.]*");

  private static final Pattern TIME_TYPE = Pattern.compile("time[ (].*");

  private static final Map<String, Integer> DAY_OFFSETS =
      Map.of("yesterday", -1, "today", 0, "tomorrow", 1);
  private static final Routine ADD_DAYS =
      new Routine(
          Routine.Syntax.OPERATOR,
          "+",
          "date_pli",
          List.of("date", "integer"),
          Volatility.IMMUTABLE,
          true);

  /** No source evaluates a routine of this name. */
  private static final Routine NODE_ONLY =
      new Routine(
          Routine.Syntax.FUNCTION, "pg_clock_words", "", List.of(), Volatility.STABLE, false);

  /** The variables whose values may derive from a constant that contains a {@link #WORD}. */
  private final Set<Variable> wordVariables = new HashSet<>();

  private final Map<Integer, List<Variable>> columnsByTableId = new HashMap<>();

  private ClockWords() {}

  /** Rewrites each cast whose operand may derive from a constant with such a word. */
  static Relation rewriteCasts(Relation query, Supplier<Constant> clock) {
    if (!Relations.containsScalar(query, ClockWords::isWordConstant)) {
      return query;
    }
    var words = new ClockWords();
    int variableCount;
    do {
      variableCount = words.wordVariables.size();
      words.collectWordVariables(query);
    } while (words.wordVariables.size() > variableCount);
    return Relations.rewriteScalars(
        query,
        node -> {
          if (!(node instanceof Call(var routine, var arguments, var type)
              && routine.implementation().equals(Routine.TEXT_CAST)
              && Types.isString(arguments.getFirst().type()))) {
            return node;
          }
          boolean hasDate = DATE_TYPE.matcher(type.name()).matches();
          if (!(hasDate || TIME_TYPE.matcher(type.name()).matches())
              || !words.mayContainWord(arguments.getFirst())) {
            return node;
          }
          Constant now = clock.get();
          if (arguments.getFirst() instanceof Constant(String word, _) && word != null) {
            Optional<Scalar> value = createPortableValue(word, now, type);
            if (value.isPresent()) {
              return value.get();
            }
          }
          Scalar text =
              replaceWord(arguments.getFirst(), "now", now, ", 'YYYY-MM-DD HH24:MI:SS.USOF'");
          if (hasDate) {
            // PostgreSQL rejects a date with hyphens after a time of day.
            text = replaceWord(text, "today", now, ", 'YYYYMMDD'");
            text = replaceWord(text, "tomorrow", now, "::date + 1, 'YYYYMMDD'");
            text = replaceWord(text, "yesterday", now, "::date - 1, 'YYYYMMDD'");
          }
          return new Call(
              Routine.ofCast(Routine.TEXT_CAST, "text", routine.volatility()), List.of(text), type);
        });
  }

  /** Returns an expression that a source can evaluate, if {@code word} is a single word. */
  private static Optional<Scalar> createPortableValue(String word, Constant now, ValueType type) {
    if (QueryBinder.isClockParameter(word, type)) {
      return Optional.of(QueryBinder.castTime(now, type));
    }
    Integer dayOffset = DAY_OFFSETS.get(word.strip().toLowerCase(Locale.ROOT));
    if (dayOffset == null || !type.name().matches("date|timestamp with(out)? time zone")) {
      return Optional.empty();
    }
    List<Scalar> operands =
        List.of(
            QueryBinder.castTime(now, Types.DATE),
            new Constant(dayOffset.toString(), Types.INTEGER));
    return Optional.of(QueryBinder.castTime(new Call(ADD_DAYS, operands, Types.DATE), type));
  }

  private void collectWordVariables(Relation operator) {
    if (operator instanceof Relation.With with) {
      columnsByTableId.put(with.tableId(), with.definition().columns());
    } else if (operator instanceof Relation.Recursion recursion) {
      columnsByTableId.put(recursion.tableId(), recursion.columns());
    }
    Relations.listChildren(operator).forEach(this::collectWordVariables);
    switch (operator) {
      case Relation.Project project ->
          project
              .assignments()
              .forEach(each -> markVariable(each.variable(), List.of(each.value())));
      case Relation.Aggregate aggregate -> aggregate.calls().forEach(this::markAggregate);
      case Relation.Window window ->
          window.calls().forEach(call -> markVariable(call.variable(), call.arguments()));
      case Relation.TableFunction(var columns, var item) ->
          columns.forEach(column -> markVariable(column, item.operands()));
      case Relation.Values(var columns, var rows) -> rows.forEach(row -> markColumns(columns, row));
      case Relation.CommonTableScan(int tableId, var columns) ->
          markColumns(columns, columnsByTableId.getOrDefault(tableId, List.of()));
      case Relation.SetOperation _, Relation.Recursion _ ->
          Relations.listInputs(operator)
              .forEach(input -> markColumns(operator.columns(), input.columns()));
      default -> {}
    }
  }

  private void markAggregate(AggregateCall call) {
    markVariable(call.variable(), call.arguments());
    if (call.isWithinGroup()) {
      call.order().forEach(key -> markVariable(call.variable(), List.of(key.variable())));
    }
  }

  private void markColumns(List<Variable> columns, List<? extends Scalar> values) {
    for (int index = 0; index < Math.min(columns.size(), values.size()); index++) {
      markVariable(columns.get(index), List.of(values.get(index)));
    }
  }

  private void markVariable(Variable variable, List<Scalar> operands) {
    if (operands.stream().anyMatch(this::mayContainWord)) {
      wordVariables.add(variable);
    }
  }

  private boolean mayContainWord(Scalar node) {
    if (node.type().equals(Scalar.BOOLEAN)) {
      return false;
    }
    if (node instanceof Scalar.Subquery subquery) {
      return !Collections.disjoint(wordVariables, subquery.relation().columns());
    }
    for (Scalar operand : listValueOperands(node)) {
      if (mayContainWord(operand)) {
        return true;
      }
    }
    return node instanceof Variable variable
        ? wordVariables.contains(variable)
        : isWordConstant(node);
  }

  /** Returns the operands of {@code node} without JSON keys and paths. */
  private static List<Scalar> listValueOperands(Scalar node) {
    if (node instanceof Call(var routine, var arguments, _)) {
      if (arguments.size() > 1 && JSON_KEY_FUNCTION.matcher(routine.implementation()).matches()) {
        return List.of(arguments.getFirst());
      }
      if (arguments.size() > 2 && routine.implementation().matches("jsonb_(set|set_lax|insert)")) {
        return List.of(arguments.getFirst(), arguments.get(2));
      }
    }
    return Scalars.listOperands(node);
  }

  private static boolean isWordConstant(Scalar node) {
    return node instanceof Constant(String text, var type)
        && text != null
        && !type.name().equals("jsonpath")
        && WORD.matcher(text).find();
  }

  /** {@code argumentsSql} follows {@code now} in a call of {@code to_char}. */
  private static Scalar replaceWord(Scalar text, String word, Constant now, String argumentsSql) {
    return new Template(
        List.of(
            "(regexp_replace((",
            ")::text COLLATE \"C\", '[[:<:]]%s[[:>:]]', to_char((".formatted(word),
            ")" + argumentsSql + "), 'gi') COLLATE \"default\")::text"),
        List.of(text, now),
        List.of(NODE_ONLY),
        Types.TEXT);
  }
}
