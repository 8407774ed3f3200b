package io.crosswind.server.local;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Substitutions in deparsed SQL, which has no comments, escape strings or dollar quotes. */
final class CanonicalText {
  static final String IDENTIFIER = "(?:(?:\"[^\"]*+\")++|[a-z_][a-z0-9_]*+)";

  private static final String QUOTED = "'[^']*+'|\"[^\"]*+\"";
  private static final Pattern PUBLIC_RELATION =
      Pattern.compile(
          "(?<![\\w.:])(?:ONLY )?public\\.(%s)(?=( [a-z_\"])?)|%s".formatted(IDENTIFIER, QUOTED));
  private static final Pattern USER_KEYWORD =
      Pattern.compile("\\b(CURRENT_USER|CURRENT_ROLE|SESSION_USER|USER)\\b|" + QUOTED);

  private CanonicalText() {}

  /** Replaces each reference to a view with its SELECT, given by the view's unquoted name. */
  static String expandViews(String sql, Map<String, String> selectsByName) {
    return PUBLIC_RELATION
        .matcher(sql)
        .replaceAll(match -> {
          String name = match.group(1);
          String select = name == null ? null : selectsByName.get(unquoteIdentifier(name));
          return Matcher.quoteReplacement(
              select == null
                  ? match.group()
                  : "(" + select + ")" + (match.group(2) == null ? " " + name : ""));
        });
  }

  /** Replaces CURRENT_USER and its synonyms, because every site runs under another login. */
  static String substituteUser(String sql, String user) {
    if (!sql.contains("USER") && !sql.contains("CURRENT_ROLE")) {
      return sql;
    }
    String constant = "'" + user.replace("'", "''") + "'::name";
    return USER_KEYWORD
        .matcher(sql)
        .replaceAll(
            match -> Matcher.quoteReplacement(match.group(1) == null ? match.group() : constant));
  }

  /** Returns the maximum depth of parentheses and brackets. */
  static int measureNestingDepth(String sql) {
    int depth = 0;
    int maxDepth = 0;
    int index = 0;
    while (index < sql.length()) {
      char character = sql.charAt(index++);
      switch (character) {
        case '\'', '"' -> index = Math.max(index, sql.indexOf(character, index) + 1);
        case '(', '[' -> maxDepth = Math.max(maxDepth, ++depth);
        case ')', ']' -> depth--;
        default -> {}
      }
    }
    return maxDepth;
  }

  private static String unquoteIdentifier(String identifier) {
    return identifier.startsWith("\"")
        ? identifier.substring(1, identifier.length() - 1).replace("\"\"", "\"")
        : identifier;
  }
}
