package io.crosswind.server.source;

import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.lexer.SqlToken.Kind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A statement, as the planner prints it, that reads one table and compares a column with a constant
 * or with an array of keys. Statements of one shape can share the scan:
 *
 * <pre>
 * WITH shared_scan AS MATERIALIZED (SELECT columns FROM t WHERE key = ANY (keys of all statements))
 * SELECT 0, m.* FROM (statement 0, reading shared_scan) m UNION ALL SELECT 1, m.* FROM (...
 * </pre>
 *
 * Each statement's rows are unchanged, because it keeps its whole WHERE clause, and that implies
 * the shared filter. Only constants in WHERE differ, so the branches have the same column types.
 */
final class KeyedScan {
  private static final String SHARED_NAME = "shared_scan";
  private static final int TABLE_TOKEN_COUNT = 3;
  private static final Set<String> CLAUSES_AFTER_WHERE =
      Set.of("group", "order", "offset", "limit", "fetch");

  /** In these patterns, I is a quoted identifier, S a string and N a number. */
  private static final String FROM_CLAUSE = "from I . I I where";

  private static final Pattern KEY_CONDITION =
      Pattern.compile(
          "\\( (I \\. I|\\( I \\. I \\) : : text) = "
              + "(N|S : : [a-z ]+|any \\( \\$ N : : [a-z ]+ \\[ ] \\)) \\)");

  /** The tokens from {@code start} up to, but not including, {@code end}. */
  private record Span(int start, int end) {}

  private final String sql;
  private final List<SqlToken> tokens;
  private final int tableIndex;
  private final List<Span> keyConditions = new ArrayList<>();
  private int whereEndIndex;

  private KeyedScan(String sql) {
    this.sql = sql;
    tokens = SqlLexer.tokenizeSql(sql);
    tableIndex = findTableIndex();
  }

  /** Returns empty for any other statement. */
  static Optional<KeyedScan> parseStatement(String sql) {
    var scan = new KeyedScan(sql);
    return scan.tableIndex > 0 && scan.readWhereClause() ? Optional.of(scan) : Optional.empty();
  }

  /** Returns the statement without the constants of its WHERE clause. */
  String formatShape() {
    var shape = new StringBuilder();
    for (int index = 0; index < tokens.size(); index++) {
      boolean isConstant =
          index > tableIndex
              && index < whereEndIndex
              && !isParameterNumber(index)
              && (tokens.get(index).kind() == Kind.STRING
                  || tokens.get(index).kind() == Kind.NUMBER);
      shape
          .append(isConstant ? formatKinds(index, index + 1) : getText(index, index + 1))
          .append(' ');
    }
    return shape.toString();
  }

  /**
   * Returns one statement for {@code scans} of the same shape. Its first column is the index of the
   * scan, and its parameters are the {@code parameterCount} parameters of each scan in turn.
   */
  static String mergeStatements(List<KeyedScan> scans, int parameterCount) {
    KeyedScan first = scans.getFirst();
    List<String> conditions = new ArrayList<>();
    for (Span condition : first.keyConditions) {
      int equalsIndex = first.findToken("=", condition.start());
      String keys =
          IntStream.range(0, scans.size())
              .mapToObj(index ->
                  scans
                      .get(index)
                      .formatKeyArray(equalsIndex + 1, condition.end() - 1, index * parameterCount))
              .collect(Collectors.joining(" || "));
      conditions.add(first.getText(condition.start() + 1, equalsIndex) + " = ANY (" + keys + ")");
    }
    return "WITH %s AS MATERIALIZED (SELECT %s FROM %s WHERE %s) %s"
        .formatted(
            SHARED_NAME,
            String.join(", ", first.listColumns()),
            first.getText(first.tableIndex, first.tableIndex + TABLE_TOKEN_COUNT + 1),
            String.join(" AND ", conditions),
            IntStream.range(0, scans.size())
                .mapToObj(index -> scans.get(index).formatBranch(index, index * parameterCount))
                .collect(Collectors.joining(" UNION ALL ")));
  }

  /**
   * Returns the index of the table's schema name, or 0 unless there is one block with one table.
   */
  private int findTableIndex() {
    int foundIndex = 0;
    int depth = 0;
    for (int index = 0; index < tokens.size(); index++) {
      SqlToken token = tokens.get(index);
      depth += token.getDepthChange();
      boolean isWholeRow = index > 0 && token.matches("*") && tokens.get(index - 1).matches(".");
      if (token.matches("select") != (index == 0) || token.matches("values") || isWholeRow) {
        return 0;
      }
      if (depth == 0
          && token.matches("from")
          && formatKinds(index, index + TABLE_TOKEN_COUNT + 3).equals(FROM_CLAUSE)) {
        foundIndex = index + 1;
      }
    }
    return foundIndex;
  }

  /**
   * Returns whether the clause is a conjunction of parenthesized conditions, with a key among them.
   */
  private boolean readWhereClause() {
    int index = tableIndex + TABLE_TOKEN_COUNT + 1;
    do {
      int start = ++index;
      if (!tokens.get(start).matches("(")) {
        return false;
      }
      int depth = 0;
      do {
        depth += tokens.get(index++).getDepthChange();
      } while (depth > 0);
      if (KEY_CONDITION.matcher(formatKinds(start, index)).matches()) {
        keyConditions.add(new Span(start, index));
      }
    } while (index < tokens.size() && tokens.get(index).matches("and"));
    whereEndIndex = index;
    return !keyConditions.isEmpty()
        && (index == tokens.size() || CLAUSES_AFTER_WHERE.contains(formatKinds(index, index + 1)));
  }

  private Set<String> listColumns() {
    String alias = tokens.get(tableIndex + TABLE_TOKEN_COUNT).value();
    Set<String> columns = new LinkedHashSet<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (index != tableIndex
          && tokens.get(index).value().equals(alias)
          && formatKinds(index, index + 3).equals("I . I")) {
        columns.add(getText(index, index + 3));
      }
    }
    return columns;
  }

  private String formatKeyArray(int start, int end, int parameterOffset) {
    return tokens.get(start).matches("any")
        ? formatTokens(start + 1, end, parameterOffset)
        : "ARRAY[" + getText(start, end) + "]";
  }

  private String formatBranch(int branchIndex, int parameterOffset) {
    return "SELECT %d, m.* FROM (%s %s %s) m"
        .formatted(
            branchIndex,
            formatTokens(0, tableIndex, parameterOffset),
            SHARED_NAME,
            formatTokens(tableIndex + TABLE_TOKEN_COUNT, tokens.size(), parameterOffset));
  }

  /**
   * Returns the text of some tokens, with {@code parameterOffset} added to each parameter number.
   */
  private String formatTokens(int start, int end, int parameterOffset) {
    var text = new StringBuilder();
    int copiedLength = tokens.get(start).start();
    for (int index = start; index < end; index++) {
      SqlToken token = tokens.get(index);
      if (isParameterNumber(index)) {
        text.append(sql, copiedLength, token.start())
            .append(Integer.parseInt(token.value()) + parameterOffset);
        copiedLength = token.end();
      }
    }
    return text.append(sql, copiedLength, tokens.get(end - 1).end()).toString();
  }

  private boolean isParameterNumber(int index) {
    return index > 0 && tokens.get(index - 1).matches("$");
  }

  private int findToken(String text, int start) {
    return IntStream.range(start, tokens.size())
        .filter(index -> tokens.get(index).matches(text))
        .findFirst()
        .orElseThrow();
  }

  private String getText(int start, int end) {
    return sql.substring(tokens.get(start).start(), tokens.get(end - 1).end());
  }

  private String formatKinds(int start, int end) {
    return tokens.subList(start, Math.min(end, tokens.size())).stream()
        .map(token ->
            switch (token.kind()) {
              case QUOTED_IDENTIFIER -> "I";
              case STRING -> "S";
              case NUMBER -> "N";
              case WORD, SYMBOL -> token.value();
            })
        .collect(Collectors.joining(" "));
  }
}
