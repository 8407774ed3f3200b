package io.crosswind.server.sql.temporary;

import com.google.common.base.Ascii;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.sql.parser.Statement;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A session's temporary tables at one moment. A query reads each as constant rows. */
public record TemporaryTables(Map<String, TemporaryTable> tablesByName) {
  public static final TemporaryTables EMPTY = new TemporaryTables(Map.of());
  public static final String SCHEMA = "pg_temp";

  public Optional<TemporaryTable> findTable(Statement.RelationName name) {
    return Optional.ofNullable(tablesByName.get(name.name()))
        .filter(_ -> name.schema().isEmpty() || name.schema().equals(SCHEMA));
  }

  /** Returns the table that has the index {@code name}. */
  public Optional<TemporaryTable> findIndexedTable(Statement.RelationName name) {
    return tablesByName.values().stream()
        .filter(table -> table.schema().indexNames().contains(name.name()))
        .filter(_ -> name.schema().isEmpty() || name.schema().equals(SCHEMA))
        .findFirst();
  }

  /** Returns a copy with {@code name} changed, or removed if {@code table} is null. */
  public TemporaryTables withTable(String name, @Nullable TemporaryTable table) {
    Map<String, TemporaryTable> tables = new HashMap<>(tablesByName);
    tables.compute(name, (_, _) -> table);
    return new TemporaryTables(tables);
  }

  /** See {@link TemporaryTable#advanceSequences}. */
  public TemporaryTables advanceSequences(Map<UUID, SequenceState> statesByStorageId) {
    TemporaryTables tables = this;
    for (TemporaryTable table : tablesByName.values()) {
      TemporaryTable advanced = table.advanceSequences(statesByStorageId);
      if (!advanced.sequenceStates().equals(table.sequenceStates())) {
        tables = tables.withTable(table.name(), advanced);
      }
    }
    return tables;
  }

  public TemporaryTables applyCommitActions() {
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

  public long countBytes() {
    return tablesByName.values().stream().mapToLong(TemporaryTable::countBytes).sum();
  }

  /**
   * Returns the statements after which the catalog lists the tables for every role.
   *
   * @param placeholderFormatter returns the statement that occupies the quoted name of a table
   *     whose definition names a type, collation, field or enum label that no longer exists
   */
  public List<String> listDefinitions(UnaryOperator<String> placeholderFormatter) {
    return tablesByName.values().stream()
        .flatMap(table ->
            Stream.of(
                formatDefinition(table, placeholderFormatter.apply(table.getSqlName())),
                "GRANT ALL ON %s TO PUBLIC".formatted(table.getSqlName())))
        .toList();
  }

  public Collection<String> getGeneratedColumns(String tableName) {
    return Objects.requireNonNull(tablesByName.get(tableName)).schema().generatedColumns();
  }

  private static String formatDefinition(TemporaryTable table, String placeholderSql) {
    var body = new StringBuilder("BEGIN ");
    table
        .schema()
        .listStatements()
        .forEach(sql -> body.append("EXECUTE ").append(SqlText.quoteLiteral(sql)).append("; "));
    body.append(
        "EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception THEN EXECUTE %s; END"
            .formatted(SqlText.quoteLiteral(placeholderSql)));
    return "DO " + SqlText.quoteLiteral(body.toString());
  }

  /** Returns the tables that an identifier or a string of {@code sql} may name. */
  public List<QueryContext.TableDefinition> listMentionedTables(String sql) {
    List<SqlToken> tokens = tablesByName.isEmpty() ? List.of() : SqlLexer.tokenizeSql(sql);
    // The lexer does not decode U&"name".
    return tablesByName.values().stream()
        .filter(table ->
            tokens.stream()
                .anyMatch(token ->
                    token.matches("&")
                        || token.value().equals(table.name())
                        || (token.kind() == SqlToken.Kind.STRING
                            && Ascii.toLowerCase(token.value())
                                .contains(Ascii.toLowerCase(table.name())))))
        .map(table -> table.schema().definition())
        .toList();
  }

  /** Returns the values of the parameters that hold the columns of {@code tables}. */
  public List<String> formatArrays(List<QueryContext.TableDefinition> tables) {
    return tables.stream()
        .map(table -> Objects.requireNonNull(tablesByName.get(table.name())))
        .flatMap(table -> table.rows().formatArrays(table.columns().size()).stream())
        .toList();
  }
}
