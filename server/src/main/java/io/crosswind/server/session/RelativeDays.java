package io.crosswind.server.session;

import com.google.common.base.Ascii;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.LocalSettings;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.AnalyzedQuery;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@code now}, {@code today}, {@code yesterday} and {@code tomorrow} with their values at
 * a query's submission, for an analysis on a later day. A word counts only if PostgreSQL parses it
 * as a date, which shows when it rejects the word misspelled.
 */
record RelativeDays(LocalDatabase database, SessionSettings settings, Instant submissionTime) {
  private static final String INVALID_DATETIME_FORMAT = "22007";
  private static final List<String> WORDS = List.of("yesterday", "today", "tomorrow");
  private static final Pattern WORD =
      Pattern.compile("(?i)(?<![a-z])(now|%s)(?![a-z])".formatted(String.join("|", WORDS)));

  /** {@code analysis} throws the error of the SQL text that it is given. */
  String replaceInSql(String sql, Function<String, ?> analysis) {
    List<SqlToken> strings =
        SqlLexer.tokenizeSql(sql).stream()
            .filter(token -> token.kind() == SqlToken.Kind.STRING)
            .toList();
    return replaceWords(
        sql,
        index -> strings.stream().anyMatch(token -> token.start() < index && index < token.end()),
        analysis);
  }

  List<@Nullable String> replaceInParameters(List<@Nullable String> values, AnalyzedQuery query) {
    List<@Nullable String> results = new ArrayList<>(values);
    for (int index = 0; index < Math.min(values.size(), query.parameterTypes().size()); index++) {
      String value = values.get(index);
      List<Integer> typeOids = List.of(query.parameterTypeOids().get(index));
      if (value != null && !query.parameterTypes().get(index).name().startsWith("text")) {
        results.set(
            index,
            replaceWords(
                value,
                _ -> true,
                text ->
                    executeCommand(Command.of("SELECT $1", text).withParameterTypes(typeOids))));
      }
    }
    return results;
  }

  private String replaceWords(String text, IntPredicate isCandidate, Function<String, ?> parser) {
    List<MatchResult> words =
        WORD.matcher(text).results().filter(word -> isCandidate.test(word.start())).toList();
    if (words.isEmpty()) {
      return text;
    }
    String submissionText = formatTime(submissionTime);
    LocalDate submissionDate = parseDate(submissionText);
    // Midnight must not pass before the caller's analysis.
    if (submissionDate.equals(parseDate(formatTime(Instant.now().plus(Duration.ofMinutes(2)))))) {
      return text;
    }
    var result = new StringBuilder(text);
    for (MatchResult word : words.reversed()) {
      if (isRejectedAsDate(new StringBuilder(text).insert(word.end(), 'x').toString(), parser)) {
        int index = WORDS.indexOf(Ascii.toLowerCase(word.group()));
        result.replace(
            word.start(),
            word.end(),
            index < 0 ? submissionText : submissionDate.plusDays(index - 1L).toString());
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
