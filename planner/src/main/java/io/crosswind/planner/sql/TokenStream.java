package io.crosswind.planner.sql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The tokens of canonical SQL, in which keywords are upper case and plain names are lower case. */
final class TokenStream {
  static final int MAX_NESTING_DEPTH = 300;
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";

  enum Kind {
    KEYWORD,
    NAME,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** {@code text} is as written, and {@code value} is without quotes. */
  record Token(Kind kind, String text, String value, boolean hasLeadingSpace) {
    boolean matches(String expectedText) {
      return text.equals(expectedText);
    }
  }

  private final List<Token> tokens = new ArrayList<>();
  private final Map<Integer, Integer> closingIndexes = new HashMap<>();
  private int position;

  TokenStream(String sql) {
    int offset = 0;
    while (true) {
      int start = offset;
      while (start < sql.length() && Character.isWhitespace(sql.charAt(start))) {
        start++;
      }
      if (start == sql.length()) {
        break;
      }
      Token token = readToken(sql, start, start > offset);
      tokens.add(token);
      offset = start + token.text().length();
    }
    tokens.add(new Token(Kind.END, "", "", true));
    matchBrackets();
  }

  private void matchBrackets() {
    Deque<Integer> openIndexes = new ArrayDeque<>();
    for (position = 0; position < tokens.size() - 1; position++) {
      switch (peek().text()) {
        case "(", "[", "CASE" -> openIndexes.push(position);
        case ")", "]", "END" -> {
          if (openIndexes.isEmpty()) {
            throw createSyntaxError();
          }
          closingIndexes.put(openIndexes.pop(), position);
        }
        default -> {}
      }
      if (openIndexes.size() > MAX_NESTING_DEPTH) {
        throw new QueryException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "the query nests more than %d levels of operators, joins and subqueries"
                .formatted(MAX_NESTING_DEPTH));
      }
    }
    if (!openIndexes.isEmpty()) {
      throw createSyntaxError();
    }
    position = 0;
  }

  private static Token readToken(String sql, int start, boolean hasLeadingSpace) {
    char first = sql.charAt(start);
    if (first == '\'' || first == '"' || sql.startsWith("E'", start)) {
      return readQuoted(sql, start, hasLeadingSpace);
    }
    int end = start + 1;
    Kind kind;
    if (Character.isLetter(first) || first == '_') {
      kind = Character.isUpperCase(first) ? Kind.KEYWORD : Kind.NAME;
      while (end < sql.length()
          && (Character.isLetterOrDigit(sql.charAt(end)) || sql.charAt(end) == '_')) {
        end++;
      }
    } else if (Character.isDigit(first) || first == '$') {
      kind = first == '$' ? Kind.PARAMETER : Kind.NUMBER;
      while (end < sql.length()
          && (Character.isDigit(sql.charAt(end))
              || (kind == Kind.NUMBER && sql.charAt(end) == '.'))) {
        end++;
      }
    } else if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      kind = Kind.OPERATOR;
      while (end < sql.length() && OPERATOR_CHARACTERS.indexOf(sql.charAt(end)) >= 0) {
        end++;
      }
    } else {
      kind = Kind.PUNCTUATION;
      end = sql.startsWith("::", start) ? end + 1 : end;
    }
    String text = sql.substring(start, end);
    return new Token(kind, text, text, hasLeadingSpace);
  }

  private static Token readQuoted(String sql, int start, boolean hasLeadingSpace) {
    boolean hasEscapes = sql.charAt(start) == 'E';
    int index = hasEscapes ? start + 1 : start;
    char quote = sql.charAt(index++);
    StringBuilder value = new StringBuilder();
    while (index < sql.length()) {
      char character = sql.charAt(index++);
      if (character == quote || (hasEscapes && character == '\\')) {
        if (index < sql.length() && sql.charAt(index) == character) {
          index++;
        } else {
          Kind kind = quote == '"' ? Kind.NAME : Kind.STRING;
          return new Token(kind, sql.substring(start, index), value.toString(), hasLeadingSpace);
        }
      }
      value.append(character);
    }
    throw new QueryException(
        SqlState.FEATURE_NOT_SUPPORTED, "canonical SQL has an unterminated quote at " + start);
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int distance) {
    return tokens.get(Math.clamp((long) position + distance, 0, tokens.size() - 1));
  }

  Token next() {
    Token token = peek();
    if (token.kind() == Kind.END) {
      throw createSyntaxError();
    }
    position++;
    return token;
  }

  boolean isAt(String text) {
    return peek().matches(text);
  }

  /** Consumes the next tokens if they are {@code texts}. */
  boolean accept(String... texts) {
    for (int i = 0; i < texts.length; i++) {
      if (!peek(i).matches(texts[i])) {
        return false;
      }
    }
    position += texts.length;
    return true;
  }

  void expect(String... texts) {
    if (!accept(texts)) {
      throw createSyntaxError();
    }
  }

  String readName() {
    if (peek().kind() != Kind.NAME) {
      throw createSyntaxError();
    }
    return next().value();
  }

  int getPosition() {
    return position;
  }

  void setPosition(int newPosition) {
    position = newPosition;
  }

  /** Returns the token after the parenthesized group that starts at {@code distance}. */
  Token peekAfterGroup(int distance) {
    int start = position + distance;
    return peek(closingIndexes.getOrDefault(start, start) + 1 - position);
  }

  /** Skips to the first of {@code texts} at this nesting level, or to the end of the level. */
  void skipTo(Set<String> texts) {
    while (!isAtEndOfLevel() && !texts.contains(peek().text())) {
      position = closingIndexes.getOrDefault(position, position) + 1;
    }
  }

  boolean isAtEndOfLevel() {
    return peek().kind() == Kind.END || isAt(")") || isAt("]") || isAt("END") || isAt(";");
  }

  /** Returns the text of the tokens from {@code start} up to the current one. */
  String getTextSince(int start) {
    StringBuilder text = new StringBuilder();
    for (Token token : tokens.subList(start, position)) {
      text.append(token.hasLeadingSpace() && !text.isEmpty() ? " " : "").append(token.text());
    }
    return text.toString();
  }

  QueryException createSyntaxError() {
    return new QueryException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "unsupported SQL construct near \"%s %s %s\""
            .formatted(peek(-1).text(), peek().text(), peek(1).text()));
  }
}
