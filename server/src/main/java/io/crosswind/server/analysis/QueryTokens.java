package io.crosswind.server.analysis;

import com.google.common.base.Utf8;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tokens of a query, by index: its clauses, their keys, and the locations of its nodes. */
final class QueryTokens {
  private static final Set<String> CLAUSE_TERMINATORS =
      Set.of(
          "having",
          "window",
          "order",
          "limit",
          "offset",
          "fetch",
          "union",
          "intersect",
          "except",
          "for",
          ";");

  private final List<SqlToken> tokens;
  private final Map<Integer, Integer> tokenIndexesByByteOffset = new HashMap<>();

  QueryTokens(String sql) {
    String terminatedSql = sql + "\n;";
    tokens = SqlLexer.tokenizeSql(terminatedSql);
    int byteOffset = 0;
    for (int index = 0; index < tokens.size(); index++) {
      int start = index == 0 ? 0 : tokens.get(index - 1).start();
      byteOffset += Utf8.encodedLength(terminatedSql.substring(start, tokens.get(index).start()));
      tokenIndexesByByteOffset.put(byteOffset, index);
    }
  }

  SqlToken get(int index) {
    return tokens.get(index);
  }

  int size() {
    return tokens.size();
  }

  List<Integer> selectTokens(List<Integer> indexes, String value) {
    return indexes.stream().filter(index -> tokens.get(index).value().equals(value)).toList();
  }

  /**
   * Returns the index of {@code secondKeyword} in the nearest clause, or -1. Skips parentheses that
   * do not contain the token {@code origin}.
   *
   * @param step 1 to search forward, -1 to search backward
   */
  int findClause(int origin, int step, String firstKeyword, String secondKeyword) {
    int depth = 0;
    for (int index = origin + step; index > 0 && index < tokens.size(); index += step) {
      depth = Math.max(0, depth + step * tokens.get(index).getDepthChange());
      if (depth == 0 && matchesAny(index - 1, firstKeyword) && matchesAny(index, secondKeyword)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the result of {@link #listKeys} for each such clause. */
  List<List<Integer>> listClauseKeys(String firstKeyword, String secondKeyword) {
    return IntStream.range(1, tokens.size())
        .filter(index -> matchesAny(index - 1, firstKeyword) && matchesAny(index, secondKeyword))
        .mapToObj(this::listKeys)
        .toList();
  }

  /**
   * Returns the indexes of a clause's keys that are a single token.
   *
   * @param keywordIndex the index of the clause's BY or ON, or -1 for no clause
   */
  List<Integer> listKeys(int keywordIndex) {
    List<Integer> keys = new ArrayList<>();
    if (keywordIndex < 0) {
      return keys;
    }
    int minDepth = matchesAny(keywordIndex, "on") ? 1 : 0;
    int depth = 0;
    int expressionDepth = 0;
    for (int index = keywordIndex + 1; index < tokens.size() - 1; index++) {
      SqlToken token = tokens.get(index);
      depth += token.getDepthChange();
      if (depth < minDepth || (depth == 0 && isClauseTerminator(index))) {
        break;
      }
      boolean startsKey = matchesAny(index - 1, "by", "on", "all", "distinct", ",", "(");
      if (matchesAny(index, "(", "[")) {
        if (expressionDepth > 0
            || !(startsKey || matchesAny(index - 1, "rollup", "cube", "sets"))) {
          expressionDepth++;
        }
      } else if (expressionDepth > 0) {
        expressionDepth -= matchesAny(index, ")", "]") ? 1 : 0;
      } else if (startsKey
          && (token.isIdentifier() || token.kind() == SqlToken.Kind.NUMBER)
          && (matchesAny(index + 1, ",", ")", "asc", "desc", "using", "nulls")
              || isClauseTerminator(index + 1))) {
        keys.add(index);
      }
    }
    return keys;
  }

  private boolean isClauseTerminator(int index) {
    return !matchesAny(index - 1, ".")
        && CLAUSE_TERMINATORS.stream().anyMatch(tokens.get(index)::matches);
  }

  boolean hasFieldWildcard() {
    return IntStream.range(0, tokens.size()).anyMatch(this::isFieldWildcard);
  }

  boolean isFieldWildcard(int index) {
    return index >= 2
        && matchesAny(index, "*")
        && matchesAny(index - 1, ".")
        && matchesAny(index - 2, ")", "]");
  }

  /** Returns -1 if {@code node} has no location. */
  int findTokenIndex(TreeNode node) {
    return tokenIndexesByByteOffset.getOrDefault(node.getInt("offset"), -1);
  }

  int findLastNamePart(int index) {
    return matchesAny(index + 1, ".") ? findLastNamePart(index + 2) : index;
  }

  boolean isWildcard(int index) {
    return matchesAny(findLastNamePart(index), "*");
  }

  boolean matchesAny(int index, String... texts) {
    return Stream.of(texts).anyMatch(tokens.get(index)::matches);
  }
}
