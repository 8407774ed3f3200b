package io.crosswind.server.session;

import com.google.common.base.Ascii;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.security.User;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Rewrites the canonical SQL of one query so that the catalog is the client's: it fills the system
 * tables, and hides the private PostgreSQL's other databases and the tables without a grant. Each
 * becomes a subquery, so the result is an ordinary query that may also read sources.
 */
final class CatalogRewriter {
  private static final int JSON_OID = 114;
  private static final Pattern CATALOG_REFERENCE =
      Pattern.compile("\\b(information_schema\\.|pg_(?!sleep)|has_\\w+_privilege)");
  private static final String HIDDEN_TABLES =
      "SELECT oid FROM pg_catalog.pg_class WHERE relkind IN ('r', 'v') AND NOT has_table_privilege(oid, 'SELECT')";

  /** By catalog relation, the OID of the table or index that a row describes. */
  private static final Map<String, String> RELATION_OIDS =
      Map.of(
          "pg_class", "oid",
          "pg_attribute", "attrelid",
          "pg_constraint", "conrelid",
          "pg_index", "indrelid",
          "pg_type", "typrelid",
          "pg_tables", "to_regclass(format('%I.%I', schemaname, tablename))",
          "pg_indexes", "to_regclass(format('%I.%I', schemaname, tablename))",
          "pg_views", "to_regclass(format('%I.%I', schemaname, viewname))");

  private static final List<String> SYSTEM_COLUMNS =
      List.of("tableoid", "xmin", "xmax", "cmin", "cmax", "ctid");
  private static final Set<String> CATALOG_VIEWS = Set.of("pg_tables", "pg_indexes", "pg_views");

  private final AnalyzedQuery query;
  private final String sql;
  private final User user;
  private final List<String> systemTableNames = new ArrayList<>();
  private final StringBuilder rewrittenSql = new StringBuilder();
  private List<SqlToken> tokens = List.of();
  private int copiedEnd;
  private boolean dependsOnRole;

  CatalogRewriter(AnalyzedQuery query, User user) {
    this.query = query;
    this.user = user;
    sql = query.canonicalSql();
  }

  /** Returns whether the query may depend on the role that it runs under. */
  static boolean mayReadCatalog(AnalyzedQuery query) {
    return CATALOG_REFERENCE.matcher(query.canonicalSql()).find();
  }

  /** Returns empty if the query needs no change. */
  Optional<String> rewriteSql() {
    if (Stream.of("crosswind.", "information_schema.", "pg_", "_privilege")
        .anyMatch(sql::contains)) {
      tokens = SqlLexer.tokenizeSql(sql);
    }
    for (int index = 1; index < tokens.size(); index++) {
      if (tokens.get(index).kind() == SqlToken.Kind.WORD) {
        rewriteName(index);
      }
    }
    return copiedEnd == 0 ? Optional.empty() : Optional.of(rewrittenSql + sql.substring(copiedEnd));
  }

  /** Returns whether the rewritten query is right only under the user's role. */
  boolean dependsOnRole() {
    return dependsOnRole;
  }

  /** Returns the system tables whose rows are the added parameters, in order. */
  List<String> getSystemTableNames() {
    return systemTableNames;
  }

  List<Integer> listParameterTypeOids() {
    return Stream.concat(
            query.parameterTypeOids().stream(), systemTableNames.stream().map(_ -> JSON_OID))
        .toList();
  }

  private void rewriteName(int index) {
    String name = tokens.get(index).value();
    if (name.matches("has_\\w+_privilege|pg_has_role") && isSymbolAt(index + 1, "(")) {
      dependsOnRole = true;
      removeUserArgument(index);
    } else if (name.equals("information_schema") && isSymbolAt(index + 1, ".")) {
      dependsOnRole |= isFromItem(index, index + 2);
    } else if (name.equals("crosswind") && isSymbolAt(index + 1, ".")) {
      String table = tokens.get(index + 2).value();
      if (SystemTables.hasTable(table) && isFromItem(index, index + 2)) {
        if (!systemTableNames.contains(table)) {
          systemTableNames.add(table);
        }
        int parameterNumber =
            query.parameterTypeOids().size() + systemTableNames.indexOf(table) + 1;
        replaceRelation(index, index + 2, SystemTables.formatSelect(table, parameterNumber));
      }
    } else if (name.equals("pg_database") && isFromItem(index, index)) {
      replaceRelation(index, index, formatFilter(name, "datname = current_database()"));
    } else if (RELATION_OIDS.containsKey(name)
        && !user.canReadAllTables()
        && isFromItem(index, index)) {
      dependsOnRole = true;
      String condition =
          "%s NOT IN (%s UNION ALL SELECT indexrelid FROM pg_catalog.pg_index WHERE indrelid IN (%s))"
              .formatted(RELATION_OIDS.get(name), HIDDEN_TABLES, HIDDEN_TABLES);
      replaceRelation(index, index, formatFilter(name, condition));
    }
  }

  /** Selects only the system columns that the query names: a query of sources may have none. */
  private String formatFilter(String relation, String condition) {
    var columns = new StringBuilder("*");
    for (String column : SYSTEM_COLUMNS) {
      if (!CATALOG_VIEWS.contains(relation) && isColumnNamed(column)) {
        columns.append(", ").append(column);
      }
    }
    return "SELECT %s FROM pg_catalog.%s WHERE %s".formatted(columns, relation, condition);
  }

  private boolean isColumnNamed(String column) {
    return query.tables().isEmpty() && tokens.stream().anyMatch(token -> token.matches(column));
  }

  /** The user is no role of the private PostgreSQL; the current role stands for the user there. */
  private void removeUserArgument(int functionIndex) {
    String prefix = "('%s'::name, ".formatted(user.name().replace("'", "''"));
    int start = tokens.get(functionIndex).end();
    if (sql.startsWith(prefix, start)) {
      replaceText(start, start + prefix.length(), "(");
    }
  }

  private void replaceRelation(int firstIndex, int lastIndex, String select) {
    SqlToken last = tokens.get(lastIndex);
    replaceText(
        tokens.get(firstIndex).start(),
        last.end(),
        "(%s) %s".formatted(select, isAliasAt(lastIndex + 1) ? "" : last.value()));
  }

  private void replaceText(int start, int end, String replacement) {
    rewrittenSql.append(sql, copiedEnd, start).append(replacement);
    copiedEnd = end;
  }

  /** Canonical SQL qualifies every column, so a bare name after these tokens is a relation. */
  private boolean isFromItem(int firstIndex, int lastIndex) {
    return Stream.of("from", "join", ",", "(").anyMatch(tokens.get(firstIndex - 1)::matches)
        && !isSymbolAt(lastIndex + 1, ".");
  }

  /** Canonical SQL has keywords in upper case, and quotes a name that is not in lower case. */
  private boolean isAliasAt(int index) {
    return index < tokens.size()
        && tokens.get(index).isIdentifier()
        && !Ascii.isUpperCase(sql.charAt(tokens.get(index).start()));
  }

  private boolean isSymbolAt(int index, String symbol) {
    return index < tokens.size() && tokens.get(index).matches(symbol);
  }
}
