package io.crosswind.server.lexer;

import com.google.common.primitives.Longs;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.lexer.SqlToken.Kind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The long {@code IN} lists of a text that hold only integers or only plain strings, apart from
 * NULL. Each can be analyzed and planned as one value. See journal/analysis-constant-lists.md.
 *
 * @param maxParameterNumber the highest {@code $n} in the text
 */
public record ConstantLists(String sql, List<Literals> lists, long maxParameterNumber) {
  /** The limit for the characters outside the lists. */
  public static final int MAX_OTHER_LENGTH = 1 << 20;

  /** A query must fit into one entry of the query log. */
  private static final int MAX_BYTE_COUNT = 4 << 20;

  private static final int MIN_ELEMENT_COUNT = 1_000;

  /** With their commas, as many tokens as the other characters can have. */
  private static final int MAX_ELEMENT_COUNT = MAX_OTHER_LENGTH / 2;

  /** The type that PostgreSQL gives to the widest literal of a list. */
  public enum LiteralType {
    UNKNOWN(0),
    INTEGER(23),
    BIGINT(20);

    public final int oid;

    LiteralType(int oid) {
      this.oid = oid;
    }
  }

  /** The elements of one list, which lie from {@code start} up to {@code end} in the text. */
  public record Literals(int start, int end, LiteralType type, List<@Nullable String> values) {}

  /** Throws if a token is unterminated. */
  public static ConstantLists findLists(String sql) {
    var lexer = new SqlLexer(new SqlFragment(sql, 0));
    List<Literals> lists = new ArrayList<>();
    long maxParameterNumber = 0;
    int remainingCount = MAX_ELEMENT_COUNT;
    SqlToken token = lexer.readToken();
    while (token != null) {
      SqlToken next = lexer.readToken();
      if (next != null && token.matches("$")) {
        Long number = Longs.tryParse(next.value());
        maxParameterNumber =
            Math.max(maxParameterNumber, number == null ? Integer.MAX_VALUE : number);
      } else if (next != null && token.matches("in") && next.matches("(")) {
        var reader = new ListReader(sql, lexer);
        Literals list = reader.readList(next.end(), remainingCount);
        if (list != null && list.values().size() >= MIN_ELEMENT_COUNT) {
          lists.add(list);
          remainingCount -= list.values().size();
        }
        next = reader.token;
      }
      token = next;
    }
    return new ConstantLists(sql, lists, maxParameterNumber);
  }

  /** Throws if {@code sql} is longer than a request may be. */
  public static void checkLength(String sql) {
    int characterCount = sql.codePointCount(0, sql.length());
    if (characterCount <= MAX_OTHER_LENGTH) {
      return;
    }
    if (characterCount > MAX_BYTE_COUNT
        || sql.getBytes(StandardCharsets.UTF_8).length > MAX_BYTE_COUNT
        || findLists(sql).replaceLists(1).length() > MAX_OTHER_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "SQL text has %d characters, the limit is %d, or %d MiB with IN lists of up to %d integers or strings"
              .formatted(
                  characterCount, MAX_OTHER_LENGTH, MAX_BYTE_COUNT >> 20, MAX_ELEMENT_COUNT));
    }
  }

  /**
   * Returns the text with one parameter for each list, numbered from {@code firstNumber} on. It
   * appears twice, because PostgreSQL forms no array from a single element.
   */
  public String replaceLists(int firstNumber) {
    var text = new StringBuilder();
    int copiedIndex = 0;
    for (int index = 0; index < lists.size(); index++) {
      text.append(sql, copiedIndex, lists.get(index).start());
      text.append("$%1$d, $%1$d".formatted(firstNumber + index));
      copiedIndex = lists.get(index).end();
    }
    return text.append(sql, copiedIndex, sql.length()).toString();
  }

  private static final class ListReader {
    private final String sql;
    private final SqlLexer lexer;

    /** The last token that was read. */
    @Nullable SqlToken token;

    ListReader(String sql, SqlLexer lexer) {
      this.sql = sql;
      this.lexer = lexer;
    }

    /**
     * Returns null at the first token that does not continue a list of at most {@code maxCount}.
     */
    @Nullable Literals readList(int start, int maxCount) {
      List<@Nullable String> values = new ArrayList<>();
      boolean hasString = false;
      LiteralType type = LiteralType.UNKNOWN;
      do {
        boolean isNegative = readSymbol("-");
        SqlToken literal = isNegative ? lexer.readToken() : token;
        token = literal;
        if (literal == null || values.size() == maxCount) {
          return null;
        }
        Long number = literal.kind() == Kind.NUMBER ? Longs.tryParse(literal.value()) : null;
        if (number != null) {
          long value = isNegative ? -number : number;
          boolean isWide = value != (int) value || type == LiteralType.BIGINT;
          type = isWide ? LiteralType.BIGINT : LiteralType.INTEGER;
          values.add(Long.toString(value));
        } else if (!isNegative && literal.matches("null")) {
          values.add(null);
        } else if (!isNegative
            && literal.kind() == Kind.STRING
            && sql.charAt(literal.start()) == '\'') {
          hasString = true;
          values.add(literal.value());
        } else {
          return null;
        }
      } while (readSymbol(","));
      return token != null && token.matches(")") && hasString == (type == LiteralType.UNKNOWN)
          ? new Literals(start, token.start(), type, values)
          : null;
    }

    private boolean readSymbol(String symbol) {
      token = lexer.readToken();
      return token != null && token.matches(symbol);
    }
  }
}
