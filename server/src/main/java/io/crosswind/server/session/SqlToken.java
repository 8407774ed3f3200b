package io.crosswind.server.session;

/**
 * A token of a client's SQL text.
 *
 * @param value a word in lower case, or the content of a quoted identifier or string
 * @param start the index of the first character
 * @param end the index after the last character
 */
record SqlToken(Kind kind, String value, int start, int end) {
  enum Kind {
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    SYMBOL
  }

  /** Returns whether this is the keyword or symbol {@code text}, which is in lower case. */
  boolean matches(String text) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && value.equals(text);
  }

  boolean isIdentifier() {
    return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
  }

  /** Returns the change in parenthesis depth that this token causes. */
  int getDepthChange() {
    if (matches("(")) {
      return 1;
    }
    return matches(")") ? -1 : 0;
  }
}
