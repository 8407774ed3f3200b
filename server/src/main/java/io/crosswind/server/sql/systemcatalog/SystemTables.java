package io.crosswind.server.sql.systemcatalog;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.security.User;
import io.crosswind.server.telemetry.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The tables of schema {@code crosswind}. They are empty; a query gets their rows as JSON. */
public final class SystemTables {
  private static final Map<String, String> COLUMNS_BY_TABLE =
      Map.of(
          "queries",
          "id text, user_name text, state text, node text, attempt integer,"
              + " submitted_at timestamptz, estimated_ms bigint, actual_ms bigint,"
              + " row_count bigint, plan_switches integer, sqlstate text, error_message text,"
              + " sql text, source_ms bigint",
          "sources",
          "name text, source text, region text, gateway text, is_reachable boolean,"
              + " slowdown float8, running integer, queued integer, age_ms bigint",
          "links",
          "from_region text, to_region text, rtt_ms float8, mbit_s float8, loss_rate float8,"
              + " age_ms bigint");

  private final Function<User, List<QueryReport>> reports;
  private final Supplier<ClusterStatus> clusterStatus;

  public SystemTables(
      Function<User, List<QueryReport>> reports, Supplier<ClusterStatus> clusterStatus) {
    this.reports = reports;
    this.clusterStatus = clusterStatus;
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
