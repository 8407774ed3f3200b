package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Gives {@code now}, {@code today}, {@code tomorrow} and {@code yesterday} the query's time in a
 * cast from text, which would otherwise read the transaction time of its stage.
 */
final class ClockWords {
  private static final Pattern WORD =
      Pattern.compile("(?i)\\s*\\b(now|today|tomorrow|yesterday)\\b\\s*");
  private static final Pattern DATE_TYPE =
      Pattern.compile("date.*|timestamp.*|ts(tz)?(multi)?range.*");
  private static final Pattern TIME_TYPE = Pattern.compile("time[ (].*");

  /** No source evaluates a routine of this name. */
  private static final Routine NODE_ONLY =
      new Routine(
          Routine.Syntax.FUNCTION, "pg_clock_words", "", List.of(), Volatility.STABLE, false);

  private ClockWords() {}

  /**
   * Rewrites each cast whose operand has a constant with such a word, and all casts if any constant
   * is one, because it may reach them as a column.
   */
  static Relation rewriteCasts(Relation query, Supplier<Constant> clock) {
    boolean rewritesAll =
        Relations.containsScalar(query, node -> isMatchingText(node, WORD.asMatchPredicate()));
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
              || !(rewritesAll
                  || Scalars.contains(node, each -> isMatchingText(each, WORD.asPredicate())))) {
            return node;
          }
          Constant now = clock.get();
          Scalar text =
              replaceWord(arguments.getFirst(), "now", now, ", 'YYYY-MM-DD HH24:MI:SS.USOF'");
          if (hasDate) {
            text = replaceWord(text, "today", now, ", 'YYYY-MM-DD'");
            text = replaceWord(text, "tomorrow", now, "::date + 1, 'YYYY-MM-DD'");
            text = replaceWord(text, "yesterday", now, "::date - 1, 'YYYY-MM-DD'");
          }
          return new Call(
              Routine.ofCast(Routine.TEXT_CAST, "text", routine.volatility()), List.of(text), type);
        });
  }

  private static boolean isMatchingText(Scalar node, Predicate<String> matcher) {
    return node instanceof Constant(String text, var type)
        && text != null
        && (Types.isString(type) || type.equals(Types.UNKNOWN))
        && matcher.test(text);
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
