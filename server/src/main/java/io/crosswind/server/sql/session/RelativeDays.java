package io.crosswind.server.sql.session;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.AnalyzedQuery;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@code now}, {@code today}, {@code yesterday} and {@code tomorrow} with their values at
 * {@code transactionTime}, for an analysis on a later day. A word counts only if PostgreSQL parses
 * it as a date, which shows when it rejects the word misspelled.
 */
final class RelativeDays {
  private static final String INVALID_DATETIME_FORMAT = "22007";

  /** The types text, varchar, bpchar, json, jsonb and text[], which hold no date. */
  private static final Set<Integer> TEXT_TYPE_OIDS = Set.of(25, 1043, 1042, 114, 3802, 1009);

  private static final List<String> WORDS = List.of("yesterday", "today", "tomorrow");
  private static final Pattern WORD =
      Pattern.compile("(?i)(?<![a-z])(now|%s)(?![a-z])".formatted(String.join("|", WORDS)));

  /** A {@code now} that is a whole value, or an element of an array, range or row. */
  private static final Pattern NOW_VALUE =
      Pattern.compile("(?i)(?:^|[{\\[(,\"])\\s*now\\s*(?:$|[}\\]),\"\\\\])");

  private final LocalDatabase database;
  private final SessionSettings settings;
  private final boolean replacesNow;
  private final Supplier<String> timeText;
  private final Supplier<Boolean> isLaterDay;

  /**
   * @param replacesNow whether {@code now} is also replaced on the same day, for a text that the
   *     private PostgreSQL parses and runs with its own clock
   */
  RelativeDays(
      LocalDatabase database,
      SessionSettings settings,
      Instant transactionTime,
      boolean replacesNow) {
    this.database = database;
    this.settings = settings;
    this.replacesNow = replacesNow;
    timeText = Suppliers.memoize(() -> formatTime(transactionTime));
    // Midnight must not pass before the caller's analysis either.
    isLaterDay =
        Suppliers.memoize(() ->
            !parseDate(timeText.get())
                .equals(parseDate(formatTime(Instant.now().plus(Duration.ofMinutes(2))))));
  }

  /** {@code analysis} throws the error of the SQL text that it is given. */
  String replaceInSql(String sql, Function<String, ?> analysis) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    var result = new StringBuilder(sql);
    for (int index = tokens.size() - 1; index >= 0; index--) {
      SqlToken token = tokens.get(index);
      if (token.kind() != SqlToken.Kind.STRING) {
        continue;
      }
      if (hasUnicodeEscape(tokens, index) && isLaterDay.get()) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction may span midnight, and a string with Unicode escapes may stand for a relative day; retry the transaction");
      }
      // The value has no escapes or line continuations, which could hide a word.
      String value =
          replaceWords(
              token.value(),
              text ->
                  analysis.apply(
                      sql.substring(0, token.start())
                          + SqlText.quoteLiteral(text)
                          + sql.substring(token.end())));
      if (!value.equals(token.value())) {
        result.replace(token.start(), token.end(), SqlText.quoteLiteral(value));
      }
    }
    return result.toString();
  }

  List<@Nullable String> replaceInParameters(List<@Nullable String> values, AnalyzedQuery query) {
    return replaceInParameters(values, query.listClientParameterTypeOids());
  }

  List<@Nullable String> replaceInParameters(
      List<@Nullable String> values, List<Integer> typeOids) {
    List<@Nullable String> results = new ArrayList<>(values);
    for (int index = 0; index < Math.min(values.size(), typeOids.size()); index++) {
      String value = values.get(index);
      List<Integer> typeOid = List.of(typeOids.get(index));
      if (value != null && !TEXT_TYPE_OIDS.contains(typeOids.get(index))) {
        results.set(
            index,
            replaceWords(
                value,
                text -> executeCommand(Command.of("SELECT $1", text).withParameterTypes(typeOid))));
      }
    }
    return results;
  }

  private static boolean hasUnicodeEscape(List<SqlToken> tokens, int index) {
    return index >= 2
        && tokens.get(index - 2).matches("u")
        && tokens.get(index - 1).matches("&")
        && (tokens.get(index).value().contains("\\")
            || (index + 1 < tokens.size() && tokens.get(index + 1).matches("uescape")));
  }

  private String replaceWords(String text, Function<String, ?> parser) {
    List<MatchResult> words = WORD.matcher(text).results().toList();
    if (words.isEmpty()) {
      return text;
    }
    boolean hasNowValue = replacesNow && NOW_VALUE.matcher(text).find();
    var result = new StringBuilder(text);
    for (MatchResult word : words.reversed()) {
      int index = WORDS.indexOf(Ascii.toLowerCase(word.group()));
      if (((hasNowValue && index < 0) || isLaterDay.get())
          && isRejectedAsDate(new StringBuilder(text).insert(word.end(), 'x').toString(), parser)) {
        result.replace(
            word.start(),
            word.end(),
            index < 0 ? timeText.get() : parseDate(timeText.get()).plusDays(index - 1L).toString());
      }
    }
    return result.toString();
  }

  private static boolean isRejectedAsDate(String text, Function<String, ?> parser) {
    try {
      var _ = parser.apply(text);
      return false;
    } catch (QueryException failure) {
      if (failure.getError().kind() != QueryError.Kind.PERMANENT) {
        throw failure;
      }
      return failure.getError().sqlState().equals(INVALID_DATETIME_FORMAT);
    }
  }

  private static LocalDate parseDate(String time) {
    return LocalDate.parse(time.substring(0, time.indexOf(' ')));
  }

  private String formatTime(Instant time) {
    return executeCommand(
            Command.of(
                "SELECT " + QueryClock.formatLiteralSql("$1::pg_catalog.timestamptz"),
                time.toString()))
        .getFirstRow()
        .getString(0);
  }

  private CommandResult executeCommand(Command command) {
    return database.executeDirect(
        command, LocalSettings.toParameters(settings), "", new CancellationToken());
  }
}
