package io.crosswind.server.lexer;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads {@code search_path}, and finds the names that it may resolve. */
public final class SearchPaths {
  private static final Pattern ELEMENT = Pattern.compile("\"((?:[^\"]|\"\")*+)\"|[^\\s,]+");

  private SearchPaths() {}

  /** Returns the schemas of a value that PostgreSQL has accepted. */
  public static List<String> parseSearchPath(String path) {
    return ELEMENT
        .matcher(path)
        .results()
        .map(element ->
            element.group(1) == null
                ? Ascii.toLowerCase(element.group())
                : element.group(1).replace("\"\"", "\""))
        .toList();
  }

  /** Returns whether {@code sql} has the identifier {@code name} without an adjacent dot. */
  public static boolean hasUnqualifiedName(String sql, String name) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    return IntStream.range(1, tokens.size())
        .anyMatch(index ->
            tokens.get(index).isIdentifier()
                && tokens.get(index).value().equals(name)
                && !tokens.get(index - 1).matches(".")
                && (index == tokens.size() - 1 || !tokens.get(index + 1).matches(".")));
  }
}
