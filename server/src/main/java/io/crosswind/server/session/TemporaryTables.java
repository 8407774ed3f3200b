package io.crosswind.server.session;

import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A session's temporary tables at one moment. A query reads each as a CTE of constant rows. */
record TemporaryTables(Map<String, TemporaryTable> tablesByName) {
  static final TemporaryTables EMPTY = new TemporaryTables(Map.of());
  static final String SCHEMA = "pg_temp";

  /** A query that defines tables, whose columns are the parameters after the client's. */
  record BoundQuery(SqlFragment text, int clientParameterCount, List<String> tableNames) {}

  Optional<TemporaryTable> findTable(Statement.RelationName name) {
    return Optional.ofNullable(tablesByName.get(name.name()))
        .filter(_ -> name.schema().isEmpty() || name.schema().equals(SCHEMA));
  }

  /** Returns a copy with {@code name} changed, or removed if {@code table} is null. */
  TemporaryTables withTable(String name, @Nullable TemporaryTable table) {
    Map<String, TemporaryTable> tables = new HashMap<>(tablesByName);
    tables.compute(name, (_, _) -> table);
    return new TemporaryTables(tables);
  }

  TemporaryTables applyCommitActions() {
    TemporaryTables tables = this;
    for (TemporaryTable table : tablesByName.values()) {
      tables =
          switch (table.onCommit()) {
            case PRESERVE_ROWS -> tables;
            case DELETE_ROWS -> tables.withTable(table.name(), table.withRows(ConstantRows.EMPTY));
            case DROP -> tables.withTable(table.name(), null);
          };
    }
    return tables;
  }

  long countBytes() {
    return tablesByName.values().stream().mapToLong(TemporaryTable::countBytes).sum();
  }

  /** Returns the statements after which the catalog lists the tables for every role. */
  List<String> listDefinitions() {
    return tablesByName.values().stream()
        .flatMap(table ->
            Stream.concat(
                table.definitions().stream(),
                Stream.of("GRANT ALL ON %s TO PUBLIC".formatted(table.getSqlName()))))
        .toList();
  }

  /**
   * Puts the tables that {@code query} may name before it. Like a temporary table, a CTE hides
   * other tables of its name.
   */
  BoundQuery bindQuery(SqlFragment query, int declaredParameterCount) {
    List<SqlToken> tokens = tablesByName.isEmpty() ? List.of() : SqlLexer.tokenizeSql(query.sql());
    Map<String, TemporaryTable> namedTables = new LinkedHashMap<>();
    int parameterCount = declaredParameterCount;
    var sql = new StringBuilder(query.sql());
    for (int index = 1; index < tokens.size(); index++) {
      SqlToken token = tokens.get(index);
      TemporaryTable table = token.isIdentifier() ? tablesByName.get(token.value()) : null;
      if (tokens.get(index - 1).matches("$") && token.value().matches("\\d{1,5}")) {
        parameterCount = Math.max(parameterCount, Integer.parseInt(token.value()));
      } else if (table != null) {
        namedTables.put(table.name(), table);
        if (index > 1
            && tokens.get(index - 1).matches(".")
            && tokens.get(index - 2).value().equals(SCHEMA)) {
          int start = tokens.get(index - 2).start();
          sql.replace(start, token.start(), " ".repeat(token.start() - start));
        }
      }
    }
    if (namedTables.isEmpty()) {
      return new BoundQuery(query, parameterCount, List.of());
    }
    int headEnd =
        !tokens.getFirst().matches("with")
            ? 0
            : tokens.get(tokens.get(1).matches("recursive") ? 1 : 0).end();
    String definitions = formatDefinitions(namedTables.values(), parameterCount + 1);
    String insertion =
        headEnd == 0 ? "WITH %s\n".formatted(definitions) : " %s,\n".formatted(definitions);
    return new BoundQuery(
        new SqlFragment(
            sql.insert(headEnd, insertion).toString(),
            query.characterOffset() - insertion.codePointCount(0, insertion.length())),
        parameterCount,
        List.copyOf(namedTables.keySet()));
  }

  /** Returns the values of the parameters that {@link #bindQuery} has added. */
  List<String> formatArrays(List<String> tableNames) {
    return tableNames.stream()
        .map(name -> Objects.requireNonNull(tablesByName.get(name)))
        .flatMap(table -> table.rows().formatArrays(table.columns().size()).stream())
        .toList();
  }

  private static String formatDefinitions(
      Collection<TemporaryTable> tables, int firstParameterNumber) {
    var definitions = new StringJoiner(", ");
    int parameterNumber = firstParameterNumber;
    for (TemporaryTable table : tables) {
      definitions.add(
          "%s (%s) AS (%s)"
              .formatted(
                  SqlText.quoteIdentifier(table.name()),
                  CopyParser.joinQuoted(table.columns(), ", "),
                  ConstantRows.formatSelect(table.types(), parameterNumber)));
      parameterNumber += table.columns().size();
    }
    return definitions.toString();
  }
}
