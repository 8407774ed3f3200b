package io.crosswind.server.sql.temporary;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds where the write of a temporary table reads the clock. */
public final class WriteClock {
  private static final Pattern NOW_FIELD =
      Pattern.compile("(?im)(?:^|[\\t,;|\"])now(?:$|[\\t,;|\"])");

  private WriteClock() {}

  /** Returns whether a default or constraint of {@code table} reads the clock. */
  public static boolean isReadByDefinition(TemporaryTable table) {
    return table.schema().listStatements().stream().anyMatch(QueryClock::hasClockCall);
  }

  /** Returns whether {@code sql} has a literal that is only the word "now". */
  public static boolean hasNowLiteral(String sql) {
    return SqlLexer.tokenizeSql(sql).stream().anyMatch(WriteClock::isNowLiteral);
  }

  /** Returns whether such a literal has a cast, so that a text may become a time at run time. */
  public static boolean hasCastOfNow(String sql) {
    if (!Ascii.toLowerCase(sql).contains("now")) {
      return false;
    }
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    return tokens.stream().anyMatch(WriteClock::isNowLiteral)
        && IntStream.range(1, tokens.size())
            .anyMatch(index ->
                (tokens.get(index - 1).matches(":") || tokens.get(index - 1).matches("as"))
                    && tokens.get(index).value().matches("date|time(stamp)?(tz)?"));
  }

  /** Returns whether the data of COPY may give a date or time column of {@code table} "now". */
  public static boolean hasNowField(byte[] data, TemporaryTable table) {
    return table.schema().columnTypes().stream()
            .anyMatch(type -> type.name().matches("date|time.*|.*\\..*"))
        && NOW_FIELD.matcher(new String(data, StandardCharsets.ISO_8859_1)).find();
  }

  /**
   * Runs {@code write}, whose errors have positions in {@code boundSql}, and moves those to {@code
   * sql}. A position between the first and the last replacement is dropped.
   */
  public static <T> T restorePositions(String sql, String boundSql, Supplier<T> write) {
    try {
      return write.get();
    } catch (QueryException failure) {
      QueryError error = failure.getError();
      if (sql.equals(boundSql)
          || error.position() <= countCharacters(Strings.commonPrefix(sql, boundSql))) {
        throw failure;
      }
      int distanceToEnd = countCharacters(boundSql) - error.position();
      throw distanceToEnd < countCharacters(Strings.commonSuffix(sql, boundSql))
          ? new SqlFragment(sql, countCharacters(sql) - countCharacters(boundSql))
              .relocateError(failure)
          : new QueryException(error.withoutPosition(), failure);
    }
  }

  private static int countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }

  private static boolean isNowLiteral(SqlToken token) {
    return token.kind() == SqlToken.Kind.STRING
        && Ascii.equalsIgnoreCase(token.value().strip(), "now");
  }
}
