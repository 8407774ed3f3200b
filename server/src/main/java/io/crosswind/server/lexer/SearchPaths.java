package io.crosswind.server.lexer;

import com.google.common.base.Ascii;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads {@code search_path}, and finds the names that it may resolve. */
public final class SearchPaths {
  private static final Pattern ELEMENT = Pattern.compile("\"((?:[^\"]|\"\")*+)\"|[^\\s,]+");

  private static final int MAX_NAME_BYTE_COUNT = 63;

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

  /**
   * Returns each name that {@code sql} may look up without a schema: its identifiers that follow no
   * dot, and the contents of strings, which may be of type {@code regclass} or {@code regtype}.
   */
  public static Set<String> listUnqualifiedNames(String sql) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    Set<String> names = new HashSet<>();
    for (int index = 1; index < tokens.size(); index++) {
      SqlToken token = tokens.get(index);
      if (token.kind() == SqlToken.Kind.STRING) {
        parseSearchPath(decodeUnicodeEscapes(tokens, index).replace("[]", "")).stream()
            .findFirst()
            .ifPresent(name -> names.add(truncateName(name)));
      } else if (token.isIdentifier() && !tokens.get(index - 1).matches(".")) {
        names.add(truncateName(decodeUnicodeEscapes(tokens, index)));
      }
    }
    return names;
  }

  private static String decodeUnicodeEscapes(List<SqlToken> tokens, int index) {
    SqlToken token = tokens.get(index);
    if (index < 2 || !tokens.get(index - 2).matches("u") || !tokens.get(index - 1).matches("&")) {
      return token.value();
    }
    String escape =
        index + 2 < tokens.size() && tokens.get(index + 1).matches("uescape")
            ? tokens.get(index + 2).value()
            : "\\";
    return Pattern.compile(
            "%1$s(?:%1$s|((?:\\+0\\p{XDigit}|\\+10)?\\p{XDigit}{4}))"
                .formatted(Pattern.quote(escape)))
        .matcher(token.value())
        .replaceAll(match ->
            Matcher.quoteReplacement(
                match.group(1) == null
                    ? escape
                    : Character.toString(Integer.parseInt(match.group(1), 16))));
  }

  private static String truncateName(String name) {
    CharBuffer characters = CharBuffer.wrap(name);
    StandardCharsets.UTF_8
        .newEncoder()
        .encode(characters, ByteBuffer.allocate(MAX_NAME_BYTE_COUNT), true);
    return name.substring(0, characters.position());
  }
}
