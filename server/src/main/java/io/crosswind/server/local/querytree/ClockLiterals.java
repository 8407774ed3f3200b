package io.crosswind.server.local.querytree;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.analysis.TreeTranslator;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Gives {@code 'now'} inside a range, array or composite literal the value of the query's {@code
 * now()}.
 */
public final class ClockLiterals {
  /** The types of {@link #SELECT_LIST}. The text of each may contain that of a later one. */
  static final List<String> TYPES =
      List.of(
          "timestamp with time zone",
          "timestamp without time zone",
          "time with time zone",
          "time without time zone");

  /** What the literal {@code 'now'} gives in the current transaction. */
  static final String SELECT_LIST = "CURRENT_TIMESTAMP, LOCALTIMESTAMP, CURRENT_TIME, LOCALTIME";

  private static final Pattern CONTAINER_TYPE =
      Pattern.compile("^time.*\\]|^ts(tz)?(multi)?range|\\.");
  private static final Call NOW =
      new Call(
          new Routine(Routine.Syntax.FUNCTION, "now", "now", List.of(), Volatility.STABLE, true),
          List.of(),
          Types.TIMESTAMPTZ);

  private ClockLiterals() {}

  static boolean mayContainTime(ValueType type) {
    return CONTAINER_TYPE.matcher(type.name()).find();
  }

  /** Rewrites the constants that contain one of {@code clockValues}, the analysis's own time. */
  public static Relation rewriteConstants(Relation relation, Set<Constant> clockValues) {
    Map<String, String> formats = new HashMap<>();
    clockValues.forEach(
        value -> formats.put(value.text(), "%" + (TYPES.indexOf(value.type().name()) + 1) + "$s"));
    return Relations.rewriteScalars(
        relation,
        node -> {
          if (!(node instanceof Constant(String text, var type))
              || text == null
              || !mayContainTime(type)
              || formats.keySet().stream().noneMatch(text::contains)) {
            return node;
          }
          // JSON has the ISO form under any DateStyle.
          String times =
              TYPES.stream()
                  .map("to_json(clock::%s) #>> '{}'"::formatted)
                  .collect(Collectors.joining(", "));
          return new Template(
              List.of(
                  "(SELECT format(",
                  ", %s)::%s FROM (SELECT ".formatted(times, type.name()),
                  ") AS query (clock))"),
              List.of(
                  new Constant(replaceTimes(text.replace("%", "%%"), formats), Types.TEXT), NOW),
              List.of(TreeTranslator.PRIVATE_SYNTAX),
              type);
        });
  }

  /** Replaces each key of {@code replacements} in {@code text}, preferring longer keys. */
  static String replaceTimes(String text, Map<String, String> replacements) {
    String pattern =
        replacements.keySet().stream()
            .sorted(Comparator.comparingInt(String::length).reversed())
            .map(Pattern::quote)
            .collect(Collectors.joining("|"));
    return Pattern.compile(pattern)
        .matcher(text)
        .replaceAll(time ->
            Matcher.quoteReplacement(Objects.requireNonNull(replacements.get(time.group()))));
  }
}
