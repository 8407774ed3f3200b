package io.crosswind.server.session;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.sql.SqlText;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.security.User;
import io.crosswind.server.telemetry.ClusterStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives the tables of schema {@code crosswind} their rows, and hides from {@code pg_catalog} the
 * tables that a user may not read. Both replace a relation in canonical SQL with a subquery, so the
 * result is an ordinary query that may also read sources.
 */
final class SystemTables {
  private static final int JSON_OID = 114;
  private static final Map<String, String> COLUMNS_BY_TABLE =
      Map.of(
          "queries",
          "id text, user_name text, state text, node text, attempt integer,"
              + " submitted_at timestamptz, estimated_ms bigint, actual_ms bigint,"
              + " row_count bigint, plan_switches integer, sqlstate text, error_message text,"
              + " sql text",
          "sources",
          "name text, source text, region text, gateway text, is_reachable boolean,"
              + " slowdown float8, running integer, queued integer, age_ms bigint",
          "links",
          "from_region text, to_region text, rtt_ms float8, mbit_s float8, loss_rate float8,"
              + " age_ms bigint");

  /** By catalog table, the column that holds the OID of the table that a row describes. */
  private static final Map<String, String> TABLE_OID_COLUMNS =
      Map.of(
          "pg_class", "oid",
          "pg_attribute", "attrelid",
          "pg_constraint", "conrelid",
          "pg_index", "indrelid",
          "pg_type", "typrelid");

  private static final Set<String> VIEWS_BY_TABLE_NAME = Set.of("pg_tables", "pg_indexes");

  /** SQL text and the JSON values of the parameters that it adds. */
  record Expansion(String sql, List<Integer> parameterTypeOids, List<String> addedValues) {}

  private final Function<User, List<QueryReport>> reports;
  private final Supplier<ClusterStatus> clusterStatus;

  SystemTables(Function<User, List<QueryReport>> reports, Supplier<ClusterStatus> clusterStatus) {
    this.reports = reports;
    this.clusterStatus = clusterStatus;
  }

  /** Returns the script that creates the empty tables, which give names and types. */
  static String formatDefinitions() {
    var script = new StringBuilder("CREATE SCHEMA crosswind;");
    new TreeMap<>(COLUMNS_BY_TABLE)
        .forEach((table, columns) ->
            script.append("CREATE TABLE crosswind.%s (%s);".formatted(table, columns)));
    return script
        + "GRANT USAGE ON SCHEMA crosswind TO PUBLIC;"
        + "GRANT SELECT ON ALL TABLES IN SCHEMA crosswind TO PUBLIC";
  }

  /** Returns empty if {@code query} reads no relation that must be replaced for {@code user}. */
  Optional<Expansion> expandQuery(AnalyzedQuery query, User user) {
    String sql = query.canonicalSql();
    if (!sql.contains("crosswind.") && (user.canReadAllTables() || !sql.contains("pg_"))) {
      return Optional.empty();
    }
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    Map<String, String> valuesByRelation = new LinkedHashMap<>();
    var expanded = new StringBuilder();
    int copiedEnd = 0;
    for (int index = 1; index < tokens.size(); index++) {
      SqlToken first = tokens.get(index);
      boolean isSystemTable = first.matches("crosswind") && isSymbolAt(tokens, index + 1, ".");
      int lastIndex = isSystemTable ? index + 2 : index;
      String name = tokens.get(lastIndex).value();
      boolean isReplaced =
          isSystemTable
              ? COLUMNS_BY_TABLE.containsKey(name)
              : !user.canReadAllTables()
                  && first.kind() == SqlToken.Kind.WORD
                  && (TABLE_OID_COLUMNS.containsKey(name) || VIEWS_BY_TABLE_NAME.contains(name));
      if (!isReplaced || !isFromItem(tokens, index, lastIndex)) {
        continue;
      }
      valuesByRelation.computeIfAbsent(
          name,
          _ -> isSystemTable ? formatRows(name, user) : formatHiddenTables(query.catalog(), user));
      int parameterNumber =
          query.parameterTypeOids().size()
              + List.copyOf(valuesByRelation.keySet()).indexOf(name)
              + 1;
      expanded.append(sql, copiedEnd, first.start()).append(formatSubquery(name, parameterNumber));
      if (lastIndex + 1 == tokens.size() || !isAlias(sql, tokens.get(lastIndex + 1))) {
        expanded.append(' ').append(name);
      }
      copiedEnd = tokens.get(lastIndex).end();
    }
    if (valuesByRelation.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> typeOids = new ArrayList<>(query.parameterTypeOids());
    typeOids.addAll(Collections.nCopies(valuesByRelation.size(), JSON_OID));
    return Optional.of(
        new Expansion(
            expanded + sql.substring(copiedEnd), typeOids, List.copyOf(valuesByRelation.values())));
  }

  /** Canonical SQL qualifies every column, so a bare name after these tokens is a relation. */
  private static boolean isFromItem(List<SqlToken> tokens, int firstIndex, int lastIndex) {
    SqlToken previous = tokens.get(firstIndex - 1);
    return Stream.of("from", "join", ",", "(").anyMatch(previous::matches)
        && !isSymbolAt(tokens, lastIndex + 1, ".");
  }

  /** Canonical SQL has keywords in upper case, and quotes a name that is not in lower case. */
  private static boolean isAlias(String sql, SqlToken token) {
    return token.isIdentifier() && !Ascii.isUpperCase(sql.charAt(token.start()));
  }

  private static boolean isSymbolAt(List<SqlToken> tokens, int index, String symbol) {
    return index < tokens.size() && tokens.get(index).matches(symbol);
  }

  private static String formatSubquery(String relation, int parameterNumber) {
    String columns = COLUMNS_BY_TABLE.get(relation);
    if (columns != null) {
      return "(SELECT * FROM json_to_recordset($%d) AS system_rows (%s))"
          .formatted(parameterNumber, columns);
    }
    String hiddenTables =
        "SELECT to_regclass(json_array_elements_text($%d))::oid".formatted(parameterNumber);
    String oidColumn = TABLE_OID_COLUMNS.get(relation);
    if (oidColumn == null) {
      return ("(SELECT * FROM pg_catalog.%s WHERE to_regclass(format('%%I.%%I', schemaname, tablename))::oid"
              + " NOT IN (%s))")
          .formatted(relation, hiddenTables);
    }
    return ("(SELECT *, tableoid FROM pg_catalog.%s WHERE %s NOT IN (%s UNION ALL"
            + " SELECT indexrelid FROM pg_catalog.pg_index WHERE indrelid IN (%s)))")
        .formatted(relation, oidColumn, hiddenTables, hiddenTables);
  }

  private static String formatHiddenTables(Catalog catalog, User user) {
    ArrayNode names = JsonNodeFactory.instance.arrayNode();
    catalog.tables().keySet().stream()
        .filter(table -> !user.canReadTable(table))
        .forEach(table -> names.add(SqlText.quoteTableName(table)));
    return names.toString();
  }

  private String formatRows(String table, User user) {
    if (!table.equals("queries")) {
      return ApiJson.formatStatus(clusterStatus.get())
          .get(table.equals("links") ? "links" : "servers")
          .toString();
    }
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    for (QueryReport report : reports.apply(user)) {
      ObjectNode row = ApiJson.formatReport(report).put("user_name", report.user());
      row.set("sqlstate", row.path("error").get("sqlstate"));
      rows.add(row.<ObjectNode>set("error_message", row.path("error").get("message")));
    }
    return rows.toString();
  }
}
