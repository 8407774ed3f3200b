package io.crosswind.server.session;

import com.google.common.base.Ascii;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.session.Statement.CommitAction;
import io.crosswind.server.session.Statement.RelationName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the target of a statement that may write a temporary table or a view. PostgreSQL parses the
 * rest. Every other write is refused.
 */
final class WriteParser {
  /**
   * A statement that runs in the private PostgreSQL as it is cannot read tables or know its user.
   */
  private static final Set<String> QUERY_KEYWORDS =
      Set.of("select", "table", "current_user", "current_role", "session_user", "user");

  private final SqlFragment text;
  private final TokenCursor tokens;
  private final String keyword;

  /** {@code tokens} has consumed {@code keyword}. */
  WriteParser(SqlFragment text, TokenCursor tokens, String keyword) {
    this.text = text;
    this.tokens = tokens;
    this.keyword = keyword;
  }

  static QueryException createReadOnlyError(String command) {
    return new QueryException(
        new QueryError(
            SqlState.READ_ONLY_SQL_TRANSACTION,
            "cannot execute %s: Crosswind is read-only".formatted(command),
            null,
            "Only temporary tables can be written. Use CREATE TEMPORARY TABLE, the schema pg_temp, or SET search_path = pg_temp, public.",
            0,
            0,
            QueryError.Kind.PERMANENT));
  }

  Statement parseWrite() {
    return switch (keyword) {
      case "create" -> parseCreate();
      case "insert" -> parseInsert();
      case "update" -> parseChange("UPDATE");
      case "delete" -> {
        tokens.expectTokens("from");
        yield parseChange("DELETE");
      }
      case "truncate" -> {
        tokens.acceptTokens("table");
        yield parseChange("TRUNCATE TABLE");
      }
      case "analyze", "analyse" -> parseChange("ANALYZE");
      case "alter" -> {
        requireTokens("table");
        yield parseChange("ALTER TABLE");
      }
      case "drop" -> parseDrop();
      default -> throw createReadOnlyError();
    };
  }

  /** Parses what follows {@code COPY table (columns) FROM}. */
  Statement parseCopyFrom(List<String> nameParts, int columnCount) {
    requireTokens("stdin");
    boolean isBinary =
        readRemainingTokens().stream().anyMatch(token -> token.value().equals("binary"));
    return new Statement.CopyFrom(toName(nameParts), columnCount, isBinary, text);
  }

  private Statement parseCreate() {
    if (tokens.acceptTokens("index") || tokens.acceptTokens("unique", "index")) {
      while (!tokens.acceptTokens("on")) {
        tokens.readIdentifier();
      }
      return parseChange("CREATE INDEX");
    }
    boolean mayReplace = tokens.acceptTokens("or", "replace", "view");
    if (mayReplace || tokens.acceptTokens("view")) {
      RelationName view = readName();
      List<String> columns = parseColumns(tokens.isAt("(") ? tokens.readParenthesized() : null);
      tokens.expectTokens("as");
      return new Statement.CreateView(view, mayReplace, columns, tokens.readRemainder());
    }
    tokens.acceptAnyToken("local", "global");
    boolean isTemporary = tokens.acceptAnyToken("temporary", "temp");
    requireTokens("table");
    boolean mayExist = tokens.acceptTokens("if", "not", "exists");
    RelationName name = readName();
    SqlFragment elements = tokens.isAt("(") ? tokens.readParenthesized() : null;
    var table = new Statement.NewTable(name, isTemporary, mayExist, readCommitAction());
    if (!tokens.acceptTokens("as")) {
      tokens.expectEnd();
      return new Statement.CreateTable(table, text);
    }
    return new Statement.CreateTableAs(table, parseColumns(elements), tokens.readRemainder());
  }

  private CommitAction readCommitAction() {
    if (tokens.acceptTokens("on", "commit", "drop")) {
      return CommitAction.DROP;
    }
    tokens.acceptTokens("on", "commit", "preserve", "rows");
    return tokens.acceptTokens("on", "commit", "delete", "rows")
        ? CommitAction.DELETE_ROWS
        : CommitAction.PRESERVE_ROWS;
  }

  private Statement parseInsert() {
    tokens.expectTokens("into");
    RelationName table = readName();
    SqlFragment columns =
        tokens.isAt("(") && !tokens.isAtParenthesizedQuery() ? tokens.readParenthesized() : null;
    SqlFragment source = tokens.readRemainder();
    List<SqlToken> sourceTokens = SqlLexer.tokenizeSql(source.sql());
    checkAbsent(sourceTokens, Set.of("returning"));
    return sourceTokens.stream().anyMatch(WriteParser::isQueryKeyword)
        ? new Statement.InsertQuery(table, parseColumns(columns), source)
        : new Statement.ChangeTable("INSERT", table, text);
  }

  private Statement parseChange(String command) {
    RelationName table = readName();
    List<SqlToken> remainingTokens = readRemainingTokens();
    checkAbsent(remainingTokens, QUERY_KEYWORDS);
    if (command.equals("UPDATE") || command.equals("DELETE")) {
      checkAbsent(listClauseTokens(remainingTokens), Set.of("from", "using"));
    }
    checkAbsent(remainingTokens, Set.of("returning"));
    return new Statement.ChangeTable(command, table, text);
  }

  private Statement parseDrop() {
    boolean isView = tokens.acceptTokens("view");
    if (!isView) {
      requireTokens("table");
    }
    boolean mayBeMissing = tokens.acceptTokens("if", "exists");
    List<RelationName> names = new ArrayList<>();
    do {
      names.add(readName());
    } while (tokens.acceptTokens(","));
    boolean isCascade = !tokens.acceptTokens("restrict") && tokens.acceptTokens("cascade");
    tokens.expectEnd();
    return isView
        ? new Statement.DropViews(names, mayBeMissing, isCascade)
        : new Statement.DropTables(names, mayBeMissing);
  }

  private static List<String> parseColumns(@Nullable SqlFragment list) {
    if (list == null) {
      return List.of();
    }
    var columnTokens = new TokenCursor(list);
    List<String> columns = columnTokens.readIdentifiers(",");
    columnTokens.expectEnd();
    return columns;
  }

  private RelationName readName() {
    tokens.acceptTokens("only");
    if (tokens.isAtEnd() || tokens.isAt("(")) {
      throw createReadOnlyError();
    }
    return toName(tokens.readIdentifiers("."));
  }

  /** A third part is the database, of which there is only one. */
  private static RelationName toName(List<String> parts) {
    return new RelationName(parts.size() > 1 ? parts.get(parts.size() - 2) : "", parts.getLast());
  }

  private List<SqlToken> readRemainingTokens() {
    return tokens.isAtEnd() ? List.of() : SqlLexer.tokenizeSql(tokens.readRemainder().sql());
  }

  /** Omits the FROM of function arguments and of IS DISTINCT FROM. */
  private static List<SqlToken> listClauseTokens(List<SqlToken> allTokens) {
    List<SqlToken> clauseTokens = new ArrayList<>();
    int depth = 0;
    for (int index = 0; index < allTokens.size(); index++) {
      depth += allTokens.get(index).getDepthChange();
      if (depth == 0 && (index == 0 || !allTokens.get(index - 1).matches("distinct"))) {
        clauseTokens.add(allTokens.get(index));
      }
    }
    return clauseTokens;
  }

  private static boolean isQueryKeyword(SqlToken token) {
    return token.kind() == SqlToken.Kind.WORD && QUERY_KEYWORDS.contains(token.value());
  }

  private void checkAbsent(List<SqlToken> remainingTokens, Set<String> keywords) {
    for (SqlToken token : remainingTokens) {
      if (token.kind() == SqlToken.Kind.WORD && keywords.contains(token.value())) {
        throw new QueryException(
            SqlState.READ_ONLY_SQL_TRANSACTION,
            "cannot execute %s with %s: Crosswind is read-only, except for simple writes of temporary tables"
                .formatted(Ascii.toUpperCase(keyword), Ascii.toUpperCase(token.value())));
      }
    }
  }

  private void requireTokens(String... expectedTokens) {
    if (!tokens.acceptTokens(expectedTokens)) {
      throw createReadOnlyError();
    }
  }

  private QueryException createReadOnlyError() {
    return createReadOnlyError(Ascii.toUpperCase(keyword));
  }
}
