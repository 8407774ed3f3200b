package io.crosswind.server.lexer;

import com.google.common.base.Ascii;
import io.crosswind.server.lexer.SqlToken.Kind;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the token boundaries of a client's SQL text by PostgreSQL's rules, with {@code
 * standard_conforming_strings} on. Each operator character is a token of its own.
 */
public final class SqlLexer {
  private static final Pattern DOLLAR_QUOTE =
      Pattern.compile("\\$(?:[A-Za-z_\\P{ASCII}][\\w\\P{ASCII}]*+)?\\$");
  private static final Pattern NUMBER =
      Pattern.compile("(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?");
  private static final Pattern ESCAPE =
      Pattern.compile(
          "''|\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|(u\\p{XDigit}{4}|U000\\p{XDigit}{5}|U0010\\p{XDigit}{4})|(.))",
          Pattern.DOTALL);

  /** A string continues after white space that has a line break. */
  private static final Pattern CONTINUATION =
      Pattern.compile("(?:[ \\t\\f\\x0B]++|--[^\\n\\r]*+)*+[\\n\\r](?:\\s++|--[^\\n\\r]*+)*+'");

  private final SqlFragment text;
  private final String sql;
  private final Matcher matcher;
  private int index;

  public SqlLexer(SqlFragment text) {
    this.text = text;
    sql = text.sql();
    matcher = NUMBER.matcher(sql);
  }

  public static List<SqlToken> tokenizeSql(String sql) {
    var lexer = new SqlLexer(new SqlFragment(sql, 0));
    List<SqlToken> tokens = new ArrayList<>();
    for (SqlToken token = lexer.readToken(); token != null; token = lexer.readToken()) {
      tokens.add(token);
    }
    return tokens;
  }

  /** Returns the next token, or null at the end of the text. */
  public @Nullable SqlToken readToken() {
    skipBlanks();
    if (index == sql.length()) {
      return null;
    }
    int start = index;
    char first = sql.charAt(index);
    if (first == '"') {
      String name = readQuoted('"', false).getFirst().replace("\"\"", "\"");
      return new SqlToken(Kind.QUOTED_IDENTIFIER, name, start, index);
    }
    if (first == '\'') {
      return new SqlToken(
          Kind.STRING, String.join("", readQuoted('\'', false)).replace("''", "'"), start, index);
    }
    if ((first == 'e' || first == 'E') && sql.startsWith("'", index + 1)) {
      index++;
      return new SqlToken(Kind.STRING, decodeEscapes(readQuoted('\'', true)), start, index);
    }
    if (first == '$' && consumePattern(DOLLAR_QUOTE)) {
      String delimiter = matcher.group();
      int bodyEnd = sql.indexOf(delimiter, index);
      if (bodyEnd < 0) {
        throw text.createSyntaxError("unterminated dollar-quoted string", start);
      }
      String body = sql.substring(index, bodyEnd);
      index = bodyEnd + delimiter.length();
      return new SqlToken(Kind.STRING, body, start, index);
    }
    if (isWordStart(first)) {
      skipWhile(next -> isWordStart(next) || isDigit(next) || next == '$');
      return new SqlToken(Kind.WORD, Ascii.toLowerCase(sql.substring(start, index)), start, index);
    }
    if ((isDigit(first)
            || (first == '.' && index + 1 < sql.length() && isDigit(sql.charAt(index + 1))))
        && consumePattern(NUMBER)) {
      return new SqlToken(Kind.NUMBER, matcher.group(), start, index);
    }
    index++;
    return new SqlToken(Kind.SYMBOL, String.valueOf(first), start, index);
  }

  private void skipBlanks() {
    while (true) {
      skipWhile(next ->
          next == ' '
              || next == '\t'
              || next == '\n'
              || next == '\r'
              || next == '\f'
              || next == Ascii.VT);
      if (sql.startsWith("/*", index)) {
        skipBlockComment();
      } else if (sql.startsWith("--", index)) {
        skipWhile(next -> next != '\n' && next != '\r');
      } else {
        return;
      }
    }
  }

  private void skipWhile(IntPredicate isSkipped) {
    while (index < sql.length() && isSkipped.test(sql.charAt(index))) {
      index++;
    }
  }

  private static boolean isWordStart(int character) {
    return (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || character == '_'
        || character > Ascii.MAX;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private void skipBlockComment() {
    int start = index;
    int depth = 0;
    do {
      if (index >= sql.length()) {
        throw text.createSyntaxError("unterminated /* comment", start);
      } else if (sql.startsWith("/*", index)) {
        depth++;
        index += 2;
      } else if (sql.startsWith("*/", index)) {
        depth--;
        index += 2;
      } else {
        index++;
      }
    } while (depth > 0);
  }

  private boolean consumePattern(Pattern pattern) {
    if (!matcher.usePattern(pattern).region(index, sql.length()).lookingAt()) {
      return false;
    }
    index = matcher.end();
    return true;
  }

  /** Returns the undecoded text between the quotes, for each part of a continued string. */
  private List<String> readQuoted(char quote, boolean hasBackslashEscapes) {
    int start = index++;
    List<String> parts = new ArrayList<>(1);
    int partStart = index;
    while (index < sql.length()) {
      char character = sql.charAt(index++);
      if (character == '\\' && hasBackslashEscapes) {
        index++;
      } else if (character == quote) {
        if (index < sql.length() && sql.charAt(index) == quote) {
          index++;
          continue;
        }
        parts.add(sql.substring(partStart, index - 1));
        if (quote == '"' || !consumePattern(CONTINUATION)) {
          return parts;
        }
        partStart = index;
      }
    }
    throw text.createSyntaxError(
        quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string", start);
  }

  /** An octal or hexadecimal escape is one byte of UTF-8. */
  private static String decodeEscapes(List<String> parts) {
    var bytes = new ByteArrayOutputStream();
    var characters = new StringBuilder();
    for (String part : parts) {
      Matcher escape = ESCAPE.matcher(part);
      while (escape.find()) {
        escape.appendReplacement(characters, "");
        if (escape.group(1) != null || escape.group(2) != null) {
          bytes.writeBytes(characters.toString().getBytes(StandardCharsets.UTF_8));
          characters.setLength(0);
          bytes.write(
              escape.group(1) != null
                  ? Integer.parseInt(escape.group(1), 8)
                  : Integer.parseInt(escape.group(2), 16));
        } else if (escape.group(3) != null) {
          characters.appendCodePoint(Integer.parseInt(escape.group(3).substring(1), 16));
        } else {
          String escaped = escape.group().substring(1);
          int controlIndex = "bfnrt".indexOf(escaped);
          characters.append(
              controlIndex < 0 ? escaped : "\b\f\n\r\t".substring(controlIndex, controlIndex + 1));
        }
      }
      escape.appendTail(characters);
    }
    return bytes.toString(StandardCharsets.UTF_8) + characters;
  }
}
