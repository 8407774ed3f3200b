package io.crosswind.server.sql.parser;

import com.google.common.base.Ascii;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads {@code SELECT ... INTO table} as the CREATE TABLE AS that it stands for. */
final class SelectIntoParser {
  private SelectIntoParser() {}

  /** Returns empty unless the first SELECT of {@code text} has an INTO clause. */
  static Optional<Statement> parseSelectInto(SqlFragment text) {
    if (!Ascii.toLowerCase(text.sql()).contains("into")) {
      return Optional.empty();
    }
    List<SqlToken> tokens = SqlLexer.tokenizeSql(text.sql());
    boolean isInSelectList = false;
    int depth = 0;
    for (int index = 0; index < tokens.size(); index++) {
      SqlToken token = tokens.get(index);
      depth += token.getDepthChange();
      // After these, a keyword is a name.
      if (depth > 0
          || (index > 0 && Stream.of("as", ".").anyMatch(tokens.get(index - 1)::matches))) {
        continue;
      }
      if (Stream.of("union", "intersect", "except").anyMatch(token::matches)) {
        break;
      }
      if (isInSelectList && token.matches("into")) {
        return Optional.of(parseClause(text, token));
      }
      isInSelectList |= token.matches("select");
    }
    return Optional.empty();
  }

  /** Replaces the clause with spaces, which preserves the error positions of the query. */
  private static Statement parseClause(SqlFragment text, SqlToken into) {
    String sql = text.sql();
    var clause = new TokenCursor(text.getSubstring(into.end(), sql.length()));
    clause.acceptAnyToken("local", "global");
    boolean isTemporary = clause.acceptAnyToken("temporary", "temp");
    clause.acceptTokens("unlogged");
    clause.acceptTokens("table");
    Statement.RelationName name = WriteParser.toName(clause.readIdentifiers("."));
    int end = sql.length() - (clause.isAtEnd() ? 0 : clause.readRemainder().sql().length());
    String query =
        sql.substring(0, into.start())
            + " ".repeat(sql.codePointCount(into.start(), end))
            + sql.substring(end);
    return new Statement.CreateTableAs(
        new Statement.NewTable(name, isTemporary, false, Statement.CommitAction.PRESERVE_ROWS),
        List.of(),
        "",
        new SqlFragment(query, text.characterOffset()),
        true);
  }
}
