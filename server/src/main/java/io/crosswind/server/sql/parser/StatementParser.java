package io.crosswind.server.sql.parser;

import com.google.common.base.Ascii;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.lexer.ConstantLists;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.sql.parameter.ParameterValues;
import io.crosswind.server.sql.parameter.SessionParameters;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Splits a client's SQL text into statements and recognizes each. */
public final class StatementParser {
  /** The maximum length of the SQL text of one request, in characters outside long lists. */
  public static final int MAX_SQL_LENGTH = ConstantLists.MAX_OTHER_LENGTH;

  private static final int MAX_IDENTIFIER_BYTE_COUNT = 63;
  private static final Set<String> WRITE_KEYWORDS =
      Set.of(
          "insert",
          "update",
          "delete",
          "merge",
          "truncate",
          "create",
          "alter",
          "drop",
          "grant",
          "revoke",
          "comment",
          "call",
          "do",
          "vacuum",
          "analyze",
          "analyse",
          "cluster",
          "reindex",
          "refresh",
          "reassign",
          "security",
          "import",
          "lock",
          "notify",
          "checkpoint",
          "load");
  private static final Set<String> UNSUPPORTED_KEYWORDS = Set.of("listen", "prepare", "execute");
  private static final Set<String> BACKWARD_DIRECTIONS = Set.of("prior", "last", "backward", "-");

  private final SqlFragment text;
  private final TokenCursor tokens;

  private StatementParser(SqlFragment text) {
    this.text = text;
    tokens = new TokenCursor(text);
  }

  /** Returns the non-empty statements of {@code sql}, without their semicolons. */
  public static List<SqlFragment> splitStatements(String sql) {
    ConstantLists.checkLength(sql);
    // Editors on Windows start a file with a byte order mark, which clients pass on.
    var lexer =
        new SqlLexer(new SqlFragment(sql.startsWith("\uFEFF") ? " " + sql.substring(1) : sql, 0));
    List<SqlFragment> statements = new ArrayList<>();
    int start = 0;
    int characterOffset = 0;
    SqlToken previous = null;
    while (true) {
      SqlToken token = lexer.readToken();
      boolean isBoundary = token == null || token.matches(";");
      if (token != null && !isBoundary && previous == null) {
        characterOffset += sql.codePointCount(start, token.start());
        start = token.start();
      } else if (isBoundary && previous != null) {
        statements.add(new SqlFragment(sql.substring(start, previous.end()), characterOffset));
      }
      if (token == null) {
        return statements;
      }
      previous = isBoundary ? null : token;
    }
  }

  /** Parses SQL text that may hold at most one statement. */
  public static Statement parseSingleStatement(String sql) {
    List<SqlFragment> statements = splitStatements(sql);
    if (statements.size() > 1) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "expected one statement, got %d".formatted(statements.size()));
    }
    return statements.isEmpty() ? new Statement.Empty() : parseStatement(statements.getFirst());
  }

  /** Returns the text of the one query in {@code sql}, for a client that has no session. */
  public static SqlFragment parseQuery(String sql) {
    return switch (parseSingleStatement(sql)) {
      case Statement.Select select -> select.query();
      case Statement.CallFunctions _ -> splitStatements(sql).getFirst();
      case Statement.Write write ->
          throw new QueryException(
              SqlState.READ_ONLY_SQL_TRANSACTION,
              "cannot execute %s: the HTTP API is read-only".formatted(write.command()));
      default ->
          throw new QueryException(
              SqlState.FEATURE_NOT_SUPPORTED, "sql must be one SELECT statement");
    };
  }

  /** Parses an element of {@link #splitStatements}. */
  public static Statement parseStatement(SqlFragment text) {
    return new StatementParser(text).parseStatement();
  }

  private Statement parseStatement() {
    SqlToken first = tokens.readToken(_ -> true);
    String keyword = first.kind() == SqlToken.Kind.WORD ? first.value() : "";
    if (WRITE_KEYWORDS.contains(keyword)) {
      return new WriteParser(text, tokens, keyword).parseWrite();
    }
    if (UNSUPPORTED_KEYWORDS.contains(keyword)) {
      throw createUnsupportedError("the %s statement".formatted(Ascii.toUpperCase(keyword)));
    }
    Statement statement =
        switch (keyword) {
          case "explain" -> parseExplain();
          case "copy" -> new CopyParser(text, tokens).parseCopy();
          case "declare" -> parseDeclare();
          case "fetch", "move" -> parseFetch(keyword.equals("move"));
          case "close" -> new Statement.Close(readNameOrAll());
          case "deallocate" -> {
            tokens.acceptTokens("prepare");
            yield new Statement.Deallocate(readNameOrAll());
          }
          case "set" -> parseSet();
          case "reset" ->
              tokens.acceptTokens("all")
                  ? new Statement.ResetAll()
                  : new Statement.SetParameter(readParameterName(), null, false, "RESET");
          case "show" ->
              tokens.acceptTokens("all")
                  ? new Statement.ShowAll()
                  : new Statement.Show(readParameterName());
          case "discard" -> parseDiscard();
          case "unlisten" -> {
            tokens.readToken(token -> token.isIdentifier() || token.matches("*"));
            yield new Statement.NoOperation("UNLISTEN");
          }
          case "begin" -> {
            tokens.acceptAnyToken("work", "transaction");
            yield new Statement.Begin("BEGIN", readTransactionModes());
          }
          case "start" -> {
            tokens.expectTokens("transaction");
            yield new Statement.Begin("START TRANSACTION", readTransactionModes());
          }
          case "commit", "end" -> parseEnd(true);
          case "rollback", "abort" -> parseEnd(false);
          case "savepoint" -> new Statement.Savepoint(truncateIdentifier(tokens.readIdentifier()));
          case "release" -> new Statement.Release(readSavepointName());
          default ->
              SelectIntoParser.parseSelectInto(text)
                  .or(() -> SessionFunctionParser.parseSelect(text))
                  .orElse(new Statement.Select(text));
        };
    if (!(statement instanceof Statement.WithQuery
        || statement instanceof Statement.CallFunctions
        || statement instanceof Statement.CopyFrom)) {
      tokens.expectEnd();
    }
    return statement;
  }

  private static QueryException createUnsupportedError(String feature) {
    return new QueryException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  private Statement parseExplain() {
    boolean isAnalyze = false;
    boolean isVerbose = false;
    boolean hasOptionList = tokens.isAt("(") && !tokens.isAtParenthesizedQuery();
    if (!hasOptionList) {
      isAnalyze = tokens.acceptAnyToken("analyze", "analyse");
      isVerbose = tokens.acceptTokens("verbose");
      return new Statement.Explain(tokens.readRemainder(), isAnalyze, isVerbose);
    }
    tokens.expectTokens("(");
    do {
      if (tokens.acceptAnyToken("analyze", "analyse")) {
        isAnalyze = tokens.readBooleanOption();
      } else if (tokens.acceptTokens("format")) {
        String format = tokens.readValue();
        if (!format.equals("text")) {
          throw createUnsupportedError("EXPLAIN format " + format);
        }
      } else if (tokens.acceptTokens("verbose")) {
        isVerbose = tokens.readBooleanOption();
      } else if (tokens.acceptAnyToken(
          "costs", "settings", "buffers", "wal", "timing", "summary")) {
        tokens.readBooleanOption();
      } else {
        throw tokens.createSyntaxError();
      }
    } while (tokens.acceptTokens(","));
    tokens.expectTokens(")");
    return new Statement.Explain(tokens.readRemainder(), isAnalyze, isVerbose);
  }

  private Statement parseDeclare() {
    String cursor = tokens.readIdentifier();
    boolean isBinary = false;
    while (!tokens.acceptTokens("cursor")) {
      if (tokens.isAt("scroll")) {
        throw createUnsupportedError("a SCROLL cursor");
      } else if (tokens.acceptTokens("binary")) {
        isBinary = true;
      } else if (!tokens.acceptAnyToken("insensitive", "asensitive")) {
        tokens.expectTokens("no", "scroll");
      }
    }
    boolean isHeld = tokens.acceptTokens("with", "hold");
    tokens.acceptTokens("without", "hold");
    tokens.expectTokens("for");
    return new Statement.Declare(tokens.readRemainder(), cursor, isBinary, isHeld);
  }

  private Statement parseFetch(boolean isMove) {
    tokens.acceptAnyToken("next", "forward");
    boolean isLastToken = tokens.peekToken(1) == null;
    if (!isLastToken && BACKWARD_DIRECTIONS.stream().anyMatch(tokens::isAt)) {
      throw createForwardOnlyError();
    }
    boolean isAbsolute = !isLastToken && tokens.acceptAnyToken("absolute", "first");
    boolean isSingleRow = isAbsolute || (!isLastToken && tokens.acceptTokens("relative"));
    if (tokens.isAt("-")) {
      throw createForwardOnlyError();
    }
    long maxRowCount = 1;
    SqlToken next = tokens.peekToken(0);
    if (tokens.acceptTokens("all")) {
      maxRowCount = Long.MAX_VALUE;
    } else if (next != null && next.kind() == SqlToken.Kind.NUMBER) {
      maxRowCount =
          Long.parseLong(tokens.readToken(token -> token.value().matches("\\d{1,18}")).value());
      if (maxRowCount == 0) {
        throw createForwardOnlyError();
      }
    }
    tokens.acceptAnyToken("from", "in");
    return new Statement.Fetch(
        tokens.readIdentifier(),
        isSingleRow ? 1 : maxRowCount,
        isMove,
        isSingleRow ? maxRowCount - 1 : 0,
        isAbsolute);
  }

  public static QueryException createForwardOnlyError() {
    return new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward");
  }

  private Statement parseSet() {
    boolean isForTransaction = tokens.acceptTokens("transaction");
    if (isForTransaction
        || tokens.acceptTokens("session", "characteristics", "as", "transaction")) {
      String readOnly = readTransactionModes();
      return readOnly == null
          ? new Statement.NoOperation("SET")
          : new Statement.SetParameter(
              isForTransaction ? SessionParameters.READ_ONLY : SessionParameters.DEFAULT_READ_ONLY,
              readOnly,
              isForTransaction,
              "SET");
    }
    boolean isLocal = tokens.acceptTokens("local");
    if (!isLocal && !tokens.isAt("session", "authorization")) {
      tokens.acceptTokens("session");
    }
    boolean isTimeZone = tokens.isAt("time", "zone");
    boolean isKeywordForm =
        isTimeZone || Stream.of("session", "role", "names", "schema").anyMatch(tokens::isAt);
    String name;
    if (tokens.acceptTokens("names")) {
      name = "client_encoding";
    } else if (tokens.acceptTokens("schema")) {
      name = "search_path";
    } else {
      name = readParameterName();
    }
    if (!tokens.acceptAnyToken("to", "=") && !isKeywordForm) {
      throw tokens.createSyntaxError();
    }
    String value;
    if (tokens.acceptTokens("default") || (isTimeZone && tokens.acceptTokens("local"))) {
      value = null;
    } else if (isTimeZone && tokens.acceptTokens("interval")) {
      value = readZoneInterval();
    } else {
      value = readValueList(name);
    }
    return new Statement.SetParameter(name, value, isLocal, "SET");
  }

  private String readZoneInterval() {
    String modifier = "";
    if (tokens.acceptTokens("(")) {
      modifier =
          " (%s)"
              .formatted(tokens.readToken(token -> token.kind() == SqlToken.Kind.NUMBER).value());
      tokens.expectTokens(")");
    }
    String interval = tokens.readValue();
    if (modifier.isEmpty() && tokens.acceptTokens("hour")) {
      modifier = tokens.acceptTokens("to", "minute") ? " HOUR TO MINUTE" : " HOUR";
    } else if (modifier.isEmpty() && tokens.acceptTokens("minute")) {
      modifier = " MINUTE";
    }
    return "INTERVAL '%s'%s".formatted(interval, modifier);
  }

  private String readValueList(String name) {
    List<String> values = new ArrayList<>();
    do {
      String value = tokens.readValue();
      boolean needsQuotes = name.equals("search_path") && !value.matches("[a-z_][a-z0-9_]*");
      values.add(needsQuotes ? SqlText.quoteIdentifier(value) : value);
    } while (tokens.acceptTokens(","));
    return String.join(", ", values);
  }

  private String readParameterName() {
    if (tokens.acceptTokens("time", "zone")) {
      return "timezone";
    }
    if (tokens.acceptTokens("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (tokens.acceptTokens("session", "authorization")) {
      return "session_authorization";
    }
    return Ascii.toLowerCase(String.join(".", tokens.readIdentifiers(".")));
  }

  private Statement parseDiscard() {
    if (tokens.acceptTokens("all")) {
      return new Statement.DiscardAll();
    }
    if (tokens.acceptAnyToken("temp", "temporary")) {
      return new Statement.DiscardTables();
    }
    String target =
        tokens.readToken(token -> token.matches("plans") || token.matches("sequences")).value();
    return new Statement.NoOperation("DISCARD " + Ascii.toUpperCase(target));
  }

  /** Returns "on" for READ ONLY, "off" for READ WRITE, and null for neither. */
  private @Nullable String readTransactionModes() {
    String readOnly = null;
    while (!tokens.isAtEnd()) {
      if (tokens.acceptTokens("isolation", "level")) {
        ParameterValues.validateIsolationLevel(
            tokens.acceptTokens("serializable")
                ? "serializable"
                : tokens.readIdentifier() + " " + tokens.readIdentifier());
      } else if (tokens.acceptTokens("read", "only")) {
        readOnly = "on";
      } else if (tokens.acceptTokens("read", "write")) {
        readOnly = "off";
      } else if (!tokens.acceptTokens("not", "deferrable")) {
        tokens.expectTokens("deferrable");
      }
      tokens.acceptTokens(",");
    }
    return readOnly;
  }

  private Statement parseEnd(boolean isCommit) {
    tokens.acceptAnyToken("work", "transaction");
    if (!isCommit && tokens.acceptTokens("to")) {
      return new Statement.RollbackTo(readSavepointName());
    }
    tokens.acceptTokens("and", "no", "chain");
    return new Statement.End(isCommit, tokens.acceptTokens("and", "chain"));
  }

  private String readSavepointName() {
    tokens.acceptTokens("savepoint");
    return truncateIdentifier(tokens.readIdentifier());
  }

  private static String truncateIdentifier(String name) {
    CharBuffer characters = CharBuffer.wrap(name);
    StandardCharsets.UTF_8
        .newEncoder()
        .encode(characters, ByteBuffer.allocate(MAX_IDENTIFIER_BYTE_COUNT), true);
    return name.substring(0, characters.position());
  }

  private @Nullable String readNameOrAll() {
    return tokens.acceptTokens("all") ? null : tokens.readIdentifier();
  }
}
