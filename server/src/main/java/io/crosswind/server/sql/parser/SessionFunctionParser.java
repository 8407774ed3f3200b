package io.crosswind.server.sql.parser;

import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.lexer.SqlToken;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a SELECT of nothing but functions that read or change the session, which drivers and
 * pools send. The private PostgreSQL cannot run these, because its sessions are shared.
 */
final class SessionFunctionParser {
  private static final Map<String, Integer> ARGUMENT_COUNTS =
      Map.of("set_config", 3, "current_setting", 1, "pg_advisory_unlock_all", 0);

  private final TokenCursor tokens;

  private SessionFunctionParser(SqlFragment text) {
    tokens = new TokenCursor(text);
  }

  /** Returns empty for any other statement. */
  static Optional<Statement> parseSelect(SqlFragment text) {
    var parser = new SessionFunctionParser(text);
    List<Statement.FunctionCall> calls = new ArrayList<>();
    boolean hasMore = parser.tokens.acceptTokens("select");
    while (hasMore) {
      Statement.FunctionCall call = parser.parseCall();
      if (call == null) {
        return Optional.empty();
      }
      calls.add(call);
      hasMore = parser.tokens.acceptTokens(",");
    }
    return calls.isEmpty() || !parser.tokens.isAtEnd()
        ? Optional.empty()
        : Optional.of(new Statement.CallFunctions(calls));
  }

  private Statement.@Nullable FunctionCall parseCall() {
    tokens.acceptTokens("pg_catalog", ".");
    String name =
        ARGUMENT_COUNTS.keySet().stream()
            .filter(function -> tokens.acceptTokens(function, "("))
            .findFirst()
            .orElse(null);
    if (name == null) {
      return null;
    }
    List<Statement.Argument> arguments = new ArrayList<>();
    for (int index = 0; index < Objects.requireNonNull(ARGUMENT_COUNTS.get(name)); index++) {
      Statement.Argument argument = index == 0 || tokens.acceptTokens(",") ? parseArgument() : null;
      if (argument == null) {
        return null;
      }
      arguments.add(argument);
    }
    if (!tokens.acceptTokens(")")) {
      return null;
    }
    return new Statement.FunctionCall(
        name, arguments, tokens.acceptTokens("as") ? tokens.readIdentifier() : name);
  }

  private Statement.@Nullable Argument parseArgument() {
    boolean isParameter = tokens.acceptTokens("$");
    SqlToken token = tokens.peekToken(0);
    if (token == null
        || !(isParameter
            ? token.value().matches("[1-9]\\d{0,3}")
            : token.kind() == SqlToken.Kind.STRING
                || token.matches("true")
                || token.matches("false"))) {
      return null;
    }
    String value = tokens.readValue();
    return isParameter
        ? new Statement.Argument("", Integer.parseInt(value))
        : new Statement.Argument(value, 0);
  }
}
