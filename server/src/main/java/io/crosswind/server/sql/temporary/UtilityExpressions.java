package io.crosswind.server.sql.temporary;

import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Extracts the expressions that a utility statement evaluates without storing them in the catalog.
 * They are valid SQL only if PostgreSQL accepts the statement.
 */
public final class UtilityExpressions {
  private UtilityExpressions() {}

  /** Returns the WHERE condition of a {@code COPY FROM}, if it has one. */
  public static List<String> listCopyConditions(String sql) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    int index = findToken(tokens, 0, "where");
    int end = findToken(tokens, index, ";");
    return index + 1 < end ? List.of(extractText(sql, tokens.subList(index + 1, end))) : List.of();
  }

  /** Returns the conversion of each {@code ALTER COLUMN ... TYPE} in an {@code ALTER TABLE}. */
  static List<String> listColumnConversions(String sql) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    List<String> conversions = new ArrayList<>();
    if (!tokens.getFirst().matches("alter")) {
      return conversions;
    }
    for (int index = findToken(tokens, 3, "alter");
        index + 3 < tokens.size();
        index = findToken(tokens, index + 1, "alter")) {
      int columnIndex = index + (tokens.get(index + 1).matches("column") ? 2 : 1);
      int typeStart = columnIndex + (tokens.get(columnIndex + 1).matches("set") ? 4 : 2);
      if (typeStart < tokens.size()
          && tokens.get(typeStart - 1).matches("type")
          && (typeStart == columnIndex + 2 || tokens.get(typeStart - 2).matches("data"))) {
        int end = findToken(tokens, typeStart, ",", ";");
        int usingIndex = findToken(tokens, typeStart, "using");
        int typeEnd = findToken(tokens, typeStart, "collate", "using", ",", ";");
        List<SqlToken> operand =
            usingIndex < end
                ? tokens.subList(usingIndex + 1, end)
                : List.of(tokens.get(columnIndex));
        conversions.add(
            "CAST(%s AS %s)"
                .formatted(
                    extractText(sql, operand),
                    extractText(sql, tokens.subList(typeStart, typeEnd))));
      }
    }
    return conversions;
  }

  /**
   * Returns the index of the first of {@code candidates} outside parentheses and brackets, or the
   * number of tokens.
   */
  private static int findToken(List<SqlToken> tokens, int startIndex, String... candidates) {
    int depth = 0;
    for (int index = startIndex; index < tokens.size(); index++) {
      SqlToken token = tokens.get(index);
      depth += token.getDepthChange() + (token.matches("[") ? 1 : 0) - (token.matches("]") ? 1 : 0);
      if (depth == 0 && Stream.of(candidates).anyMatch(token::matches)) {
        return index;
      }
    }
    return tokens.size();
  }

  private static String extractText(String sql, List<SqlToken> tokens) {
    return sql.substring(tokens.getFirst().start(), tokens.getLast().end());
  }
}
