package io.crosswind.server.lexer;

import com.google.common.primitives.Longs;
import io.crosswind.server.lexer.SqlToken.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query whose compared literals are replaced by parameters. Other literals stay in the text,
 * because their value may decide the meaning, as in {@code ORDER BY 2} and {@code numeric(10, 2)}.
 *
 * @param sql the text with parameters, which are numbered after the client's own
 * @param parameterTypeOids the declared types of the client's parameters and then of {@code
 *     literals}; 0 is inferred
 * @param literals the unquoted values that were replaced
 */
public record QueryShape(String sql, List<Integer> parameterTypeOids, List<String> literals) {
  private static final int MAX_PARAMETER_COUNT = 1_000;
  private static final int INFERRED_OID = 0;
  private static final int BIGINT_OID = 20;
  private static final int INTEGER_OID = 23;
  private static final int NUMERIC_OID = 1700;
  private static final Map<String, Integer> OIDS_BY_LITERAL_PREFIX =
      Map.of("date", 1082, "timestamp", 1114, "timestamptz", 1184);
  private static final Set<String> COMPARISONS =
      Set.of("=", "<", ">", "like", "ilike", "between", "and", "limit", "offset");

  /** Returns empty if the query has too many parameters. Throws if a token is unterminated. */
  public static Optional<QueryShape> create(String sql, List<Integer> declaredTypeOids) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    List<Integer> typeOids = new ArrayList<>(declaredTypeOids);
    long parameterCount = countParameters(tokens);
    if (parameterCount > MAX_PARAMETER_COUNT) {
      return Optional.empty();
    }
    while (typeOids.size() < parameterCount) {
      typeOids.add(INFERRED_OID);
    }
    List<String> literals = new ArrayList<>();
    var text = new StringBuilder(sql.length());
    int copiedIndex = 0;
    boolean isInList = false;
    for (int index = 1; index + 1 < tokens.size(); index++) {
      SqlToken previous = tokens.get(index);
      if (previous.getDepthChange() != 0) {
        isInList = previous.matches("(") && tokens.get(index - 1).matches("in");
      }
      boolean startsElement = isInList && (previous.matches("(") || previous.matches(","));
      if (!startsElement && !isComparison(previous)) {
        continue;
      }
      SqlToken first = tokens.get(index + 1);
      boolean hasPrefix =
          first.kind() == Kind.WORD
              && OIDS_BY_LITERAL_PREFIX.containsKey(first.value())
              && index + 2 < tokens.size()
              && isPlainString(tokens.get(index + 2), sql);
      SqlToken literal = hasPrefix ? tokens.get(index + 2) : first;
      Integer typeOid =
          hasPrefix ? OIDS_BY_LITERAL_PREFIX.get(first.value()) : findTypeOid(literal, sql);
      if (typeOid != null) {
        typeOids.add(typeOid);
        literals.add(literal.value());
        text.append(sql, copiedIndex, first.start()).append(" $").append(typeOids.size());
        text.append(' ');
        copiedIndex = literal.end();
      }
    }
    text.append(sql, copiedIndex, sql.length());
    return typeOids.size() > MAX_PARAMETER_COUNT
        ? Optional.empty()
        : Optional.of(new QueryShape(text.toString(), typeOids, literals));
  }

  /** Returns the number of the client's own parameters. */
  public int countClientParameters() {
    return parameterTypeOids.size() - literals.size();
  }

  private static long countParameters(List<SqlToken> tokens) {
    long count = 0;
    for (int index = 1; index < tokens.size(); index++) {
      if (tokens.get(index - 1).matches("$")) {
        Long number = Longs.tryParse(tokens.get(index).value());
        count = Math.max(count, number == null ? Long.MAX_VALUE : number);
      }
    }
    return count;
  }

  private static boolean isComparison(SqlToken token) {
    return (token.kind() == Kind.WORD || token.kind() == Kind.SYMBOL)
        && COMPARISONS.contains(token.value());
  }

  private static boolean isPlainString(SqlToken token, String sql) {
    return token.kind() == Kind.STRING && sql.charAt(token.start()) == '\'';
  }

  /** Returns the type that PostgreSQL gives to a literal; null if {@code token} must stay. */
  private static @Nullable Integer findTypeOid(SqlToken token, String sql) {
    if (token.kind() != Kind.NUMBER) {
      return isPlainString(token, sql) ? Integer.valueOf(INFERRED_OID) : null;
    }
    // What follows the digits at once may belong to the number, as in 0x1F and 1_000.
    if (token.end() < sql.length() && " \t\r\n,);".indexOf(sql.charAt(token.end())) < 0) {
      return null;
    }
    Long value = Longs.tryParse(token.value());
    if (value == null) {
      return NUMERIC_OID;
    }
    return value <= Integer.MAX_VALUE ? INTEGER_OID : BIGINT_OID;
  }
}
