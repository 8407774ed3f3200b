package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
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
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Gives {@code now}, {@code today}, {@code tomorrow} and {@code yesterday} the query's time in a
 * cast from text, which would otherwise read the transaction time of its stage.
 */
final class RelativeTimeLiterals {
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

  private static final String STORED_WORD_MESSAGE =
      "a stored word for a relative time cannot be cast beside a table that reads the clock of its source; store the date or time itself";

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

  /** The variables whose values may derive from a constant that contains a {@link #WORD}. */
  private final Set<Variable> wordVariables = new HashSet<>();

  private final Map<Integer, List<Variable>> columnsByTableId = new HashMap<>();

  private RelativeTimeLiterals() {}

  /**
   * Rewrites each cast whose operand may contain such a word.
   *
   * @param canBindStoredText false if the query has a source's clock, so that a word in an operand
   *     that derives from no constant is an error
   */
  static Relation rewriteCasts(
      Relation query,
      VariableAllocator allocator,
      Supplier<Constant> clock,
      boolean canBindStoredText) {
    if (!Relations.containsScalar(query, RelativeTimeLiterals::isCastToTime)) {
      return query;
    }
    var words = new RelativeTimeLiterals();
    int variableCount;
    do {
      variableCount = words.wordVariables.size();
      words.collectWordVariables(query);
    } while (words.wordVariables.size() > variableCount);
    return Relations.rewriteScalars(
        query,
        node -> {
          if (!(node instanceof Call(var routine, var arguments, var type) && isCastToTime(node))) {
            return node;
          }
          Scalar text = arguments.getFirst();
          boolean hasConstantWord = words.mayContainWord(text);
          if (!hasConstantWord && !mayContainStoredText(text)) {
            return node;
          }
          if (Types.isArray(text.type())) {
            text =
                new Call(
                    Routine.ofCast(
                        Routine.TEXT_CAST, Types.getBaseName(text.type()), Volatility.STABLE),
                    List.of(text),
                    Types.TEXT);
          }
          Routine cast = Routine.ofCast(Routine.TEXT_CAST, "text", routine.volatility());
          if (!hasConstantWord && !canBindStoredText) {
            return new Call(cast, List.of(rejectWords(text)), type);
          }
          Constant now = clock.get();
          if (text instanceof Constant(String word, _) && word != null) {
            Optional<Scalar> value = createPortableValue(word, now, type);
            if (value.isPresent()) {
              return value.get();
            }
          }
          Scalar replaced = replaceWords(text, now, DATE_TYPE.matcher(type.name()).matches());
          if (Scalars.hasSubquery(text)
              && Scalars.listVariables(text).isEmpty()
              && !Scalars.isVolatile(text)
              && !Scalars.returnsSet(text)) {
            replaced = words.wrapInSubquery(replaced, allocator);
          }
          return new Call(cast, List.of(replaced), type);
        });
  }

  /** Returns an uncorrelated subquery, so that {@code value} is not evaluated for each row. */
  private Scalar wrapInSubquery(Scalar value, VariableAllocator allocator) {
    Variable result = allocator.createVariable(value.type());
    markVariable(result, List.of(value));
    return new Scalar.Subquery(
        Scalar.SubqueryKind.SCALAR,
        Relations.extend(Relation.Values.SINGLE_ROW, List.of(new Assignment(result, value))),
        null,
        value.type());
  }

  /** Returns whether {@code value} must stay in the subquery of {@link #wrapInSubquery}. */
  static boolean isSubqueryReplacement(Scalar value) {
    return value instanceof Template template
        && template.texts().getFirst().startsWith(Scalars.STRICT_TEMPLATE_PREFIX + "regexp_replace")
        && Scalars.hasSubquery(value);
  }

  private static boolean isCastToTime(Scalar node) {
    return node instanceof Call(var routine, var arguments, var type)
        && (routine.implementation().equals(Routine.TEXT_CAST)
            || routine.implementation().equals(Routine.ARRAY_CAST))
        && Types.isString(Types.getElementType(arguments.getFirst().type()))
        && (DATE_TYPE.matcher(type.name()).matches() || TIME_TYPE.matcher(type.name()).matches());
  }

  /** Returns false if {@code node} is computed only from constants, numbers and dates. */
  private static boolean mayContainStoredText(Scalar node) {
    if (Types.isExactNumber(node.type()) || DATE_TYPE.matcher(node.type().name()).matches()) {
      return false;
    }
    for (Scalar operand : Scalars.listOperands(node)) {
      if (mayContainStoredText(operand)) {
        return true;
      }
    }
    return node instanceof Variable
        || node instanceof Scalar.Subquery
        || node instanceof Scalar.Parameter;
  }

  /** Returns an expression that a source can evaluate, if {@code word} is a single word. */
  private static Optional<Scalar> createPortableValue(String word, Constant now, ValueType type) {
    if (QueryBinder.isClockParameter(word, type)) {
      return Optional.of(ClockBinder.castTime(now, type));
    }
    Integer dayOffset = DAY_OFFSETS.get(word.strip().toLowerCase(Locale.ROOT));
    if (dayOffset == null || !type.name().matches("date|timestamp with(out)? time zone")) {
      return Optional.empty();
    }
    List<Scalar> operands =
        List.of(
            ClockBinder.castTime(now, Types.DATE),
            new Constant(dayOffset.toString(), Types.INTEGER));
    return Optional.of(ClockBinder.castTime(new Call(ADD_DAYS, operands, Types.DATE), type));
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

  /** The result means the same in every locale, so a source can evaluate it. */
  private static Scalar replaceWords(Scalar text, Constant now, boolean hasDate) {
    List<Scalar> operands = new ArrayList<>(List.of(text, now));
    String sql =
        formatReplacement("(?)::text COLLATE \"C\"", "now", QueryClock.formatLiteralSql("?"));
    if (hasDate) {
      for (Map.Entry<String, Integer> day : new TreeMap<>(DAY_OFFSETS).entrySet()) {
        operands.add(ClockBinder.castTime(now, Types.DATE));
        // PostgreSQL rejects a date with hyphens after a time of day.
        sql =
            formatReplacement(
                sql, day.getKey(), "to_char((?) + " + day.getValue() + ", 'YYYYMMDD')");
      }
    }
    boolean isRepeatable =
        !Scalars.isVolatile(text)
            && !Scalars.returnsSet(text)
            && !Scalars.hasSubquery(text)
            && !Scalars.contains(text, RelativeTimeLiterals::isCastToTime);
    if (isRepeatable) {
      // Each word has one of these letters, and ISO dates have none.
      sql =
          "CASE WHEN (?)::text COLLATE \"C\" ~ '[OoYy]' THEN " + sql + " ELSE ? COLLATE \"C\" END";
      operands.addFirst(text);
      operands.add(text);
    }
    return new Template(
        List.of((Scalars.STRICT_TEMPLATE_PREFIX + sql + "), '')").split("\\?", -1)),
        operands,
        List.of(),
        Types.TEXT);
  }

  /** Replaces a text that has such a word with a message, which the cast's error then quotes. */
  private static Scalar rejectWords(Scalar text) {
    return new Template(
        List.of(
            Scalars.STRICT_TEMPLATE_PREFIX + "regexp_replace((",
            ")::text COLLATE \"C\", '^.*[[:<:]](now|today|tomorrow|yesterday)[[:>:]].*$', '%s', 'i')), '')"
                .formatted(STORED_WORD_MESSAGE)),
        List.of(text),
        List.of(),
        Types.TEXT);
  }

  private static String formatReplacement(String textSql, String word, String valueSql) {
    return "regexp_replace(%s, '[[:<:]]%s[[:>:]]', %s, 'gi')".formatted(textSql, word, valueSql);
  }
}
