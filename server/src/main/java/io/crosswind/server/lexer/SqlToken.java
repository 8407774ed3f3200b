package io.crosswind.server.lexer;

/**
 * A token of a client's SQL text.
 *
 * @param value a word in lower case, or the content of a quoted identifier or string
 * @param start the index of the first character
 * @param end the index after the last character
 */
public record SqlToken(Kind kind, String value, int start, int end) {
  public enum Kind {
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    SYMBOL
  }

  /** Returns whether this is the keyword or symbol {@code text}, which is in lower case. */
  public boolean matches(String text) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && value.equals(text);
  }

  public boolean isIdentifier() {
    return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
  }

  /** Returns the change in parenthesis depth that this token causes. */
  public int getDepthChange() {
    if (matches("(")) {
      return 1;
    }
    return matches(")") ? -1 : 0;
  }
}
