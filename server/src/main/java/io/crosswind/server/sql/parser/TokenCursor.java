package io.crosswind.server.sql.parser;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.lexer.SqlToken.Kind;
import io.crosswind.server.sql.parameter.ParameterValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the tokens of one statement, and reports syntax errors as PostgreSQL does. */
public final class TokenCursor {
  private final SqlFragment text;
  private final SqlLexer lexer;
  private final List<SqlToken> lookahead = new ArrayList<>();

  public TokenCursor(SqlFragment text) {
    this.text = text;
    lexer = new SqlLexer(text);
  }

  /** Returns whether the next tokens are these keywords or symbols. */
  boolean isAt(String... expectedTokens) {
    for (int distance = 0; distance < expectedTokens.length; distance++) {
      SqlToken token = peekToken(distance);
      if (token == null || !token.matches(expectedTokens[distance])) {
        return false;
      }
    }
    return true;
  }

  boolean isAtParenthesizedQuery() {
    return Stream.of("(", "select", "with", "values", "table").anyMatch(start -> isAt("(", start));
  }

  boolean isAtEnd() {
    return peekToken(0) == null;
  }

  /** Consumes these keywords or symbols if all of them are next. */
  boolean acceptTokens(String... expectedTokens) {
    if (!isAt(expectedTokens)) {
      return false;
    }
    lookahead.subList(0, expectedTokens.length).clear();
    return true;
  }

  /** Consumes the next token if it is one of the alternatives. */
  public boolean acceptAnyToken(String... alternatives) {
    return Arrays.stream(alternatives).anyMatch(this::acceptTokens);
  }

  void expectTokens(String... expectedTokens) {
    for (String expectedToken : expectedTokens) {
      if (!acceptTokens(expectedToken)) {
        throw createSyntaxError();
      }
    }
  }

  void expectEnd() {
    if (!isAtEnd()) {
      throw createSyntaxError();
    }
  }

  SqlToken readToken(Predicate<SqlToken> isExpected) {
    SqlToken token = peekToken(0);
    if (token == null || !isExpected.test(token)) {
      throw createSyntaxError();
    }
    return lookahead.removeFirst();
  }

  String readIdentifier() {
    return readToken(SqlToken::isIdentifier).value();
  }

  /** Reads an identifier, a string or a signed number. */
  String readValue() {
    if (isAt("-") || isAt("+")) {
      String sign = readToken(_ -> true).matches("-") ? "-" : "";
      return sign + readToken(token -> token.kind() == Kind.NUMBER).value();
    }
    return readToken(token -> token.kind() != Kind.SYMBOL).value();
  }

  /** Reads the optional value of a Boolean option in a parenthesized option list. */
  boolean readBooleanOption() {
    return isAt(",") || isAt(")") || ParameterValues.parseBoolean("option", readValue());
  }

  /** Reads identifiers that are separated by {@code separator}. */
  List<String> readIdentifiers(String separator) {
    List<String> identifiers = new ArrayList<>();
    do {
      identifiers.add(readIdentifier());
    } while (acceptTokens(separator));
    return identifiers;
  }

  /** Consumes a parenthesized token sequence and returns the text between the parentheses. */
  SqlFragment readParenthesized() {
    SqlToken opening = readToken(token -> token.matches("("));
    SqlToken token = opening;
    for (int depth = 1; depth > 0; depth += token.getDepthChange()) {
      token = readToken(_ -> true);
    }
    return text.getSubstring(/* start= */ opening.end(), /* end= */ token.start());
  }

  /** Returns the text from the next token on. The cursor must not be used afterwards. */
  SqlFragment readRemainder() {
    return text.getSubstring(readToken(_ -> true).start(), text.sql().length());
  }

  QueryException createSyntaxError() {
    SqlToken token = peekToken(0);
    if (token == null) {
      return text.createSyntaxError("syntax error at end of input", text.sql().length());
    }
    String tokenText = text.sql().substring(token.start(), token.end());
    return text.createSyntaxError(
        "syntax error at or near \"%s\"".formatted(tokenText), token.start());
  }

  @Nullable SqlToken peekToken(int distance) {
    while (lookahead.size() <= distance) {
      SqlToken token = lexer.readToken();
      if (token == null) {
        return null;
      }
      lookahead.add(token);
    }
    return lookahead.get(distance);
  }
}
