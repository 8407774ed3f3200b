package io.crosswind.server.sql.systemcatalog;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crosswind.server.history.HistoryTables;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.SessionReport;
import io.crosswind.server.security.User;
import io.crosswind.server.telemetry.ClusterStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The tables of schema {@code crosswind}. They are empty; a query gets their rows as JSON, or from
 * {@link HistoryTables}.
 */
public final class SystemTables {
  static final String QUERY_HISTORY = "query_history";
  static final String SOURCE_USAGE = "source_usage";

  private static final Map<String, String> COLUMNS_BY_TABLE =
      Map.of(
          "queries",
          HistoryTables.QUERY_COLUMNS,
          QUERY_HISTORY,
          HistoryTables.QUERY_COLUMNS,
          SOURCE_USAGE,
          HistoryTables.USAGE_COLUMNS,
          "sources",
          "name text, source text, region text, gateway text, is_reachable boolean,"
              + " slowdown float8, running integer, queued integer, age_ms bigint",
          "links",
          "from_region text, to_region text, rtt_ms float8, mbit_s float8, loss_rate float8,"
              + " age_ms bigint");

  private final Function<User, List<QueryReport>> reports;
  private final Supplier<ClusterStatus> clusterStatus;
  private final Function<User, Instant> history;
  private final Function<User, List<SessionReport>> sessions;

  /**
   * {@code history} updates the history tables, and returns the time before which rows have
   * expired.
   */
  public SystemTables(
      Function<User, List<QueryReport>> reports,
      Supplier<ClusterStatus> clusterStatus,
      Function<User, Instant> history,
      Function<User, List<SessionReport>> sessions) {
    this.reports = reports;
    this.clusterStatus = clusterStatus;
    this.history = history;
    this.sessions = sessions;
  }

  /** Returns the script that creates the empty tables, which give names and types. */
  public static String formatDefinitions() {
    var script = new StringBuilder("CREATE SCHEMA crosswind;");
    new TreeMap<>(COLUMNS_BY_TABLE)
        .forEach((table, columns) ->
            script.append("CREATE TABLE crosswind.%s (%s);".formatted(table, columns)));
    return script
        + "GRANT USAGE ON SCHEMA crosswind TO PUBLIC;"
        + "GRANT SELECT ON ALL TABLES IN SCHEMA crosswind TO PUBLIC";
  }

  /** Returns the column definitions of the objects of {@link #formatRows}. */
  static String getColumns(String table) {
    return requireNonNull(COLUMNS_BY_TABLE.get(table));
  }

  Instant awaitHistory(User user) {
    return history.apply(user);
  }

  List<SessionReport> listSessions(User user) {
    return sessions.apply(user);
  }

  String formatRows(String table, User user) {
    if (!table.equals("queries")) {
      return ApiJson.formatStatus(clusterStatus.get())
          .get(table.equals("links") ? "links" : "servers")
          .toString();
    }
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    for (QueryReport report : reports.apply(user)) {
      ObjectNode row = ApiJson.formatSummary(report).put("user_name", report.user());
      row.set("sqlstate", row.path("error").get("sqlstate"));
      rows.add(row.<ObjectNode>set("error_message", row.path("error").get("message")));
    }
    return rows.toString();
  }
}
