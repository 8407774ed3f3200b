package io.crosswind.server.sql.systemcatalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import io.crosswind.planner.error.QueryError;
import io.crosswind.server.query.QueryAnnotations;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.telemetry.ClusterStatus;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The JSON form of reports, shared by the HTTP API and the system tables. */
public final class ApiJson {
  private static final int MAX_LISTED_SQL_LENGTH = 4096;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private ApiJson() {}

  public static ObjectNode formatReport(QueryReport report) {
    ObjectNode json = MAPPER.valueToTree(report);
    json.remove("submitted_epoch_ms");
    json.put("submitted_at", Instant.ofEpochMilli(report.submittedEpochMs()).toString());
    json.put("state", Ascii.toLowerCase(report.state().name()));
    json.put("plan_switches", report.switches().size());
    // A client's clock may differ from the cluster's.
    long elapsedMillis =
        Objects.requireNonNullElse(
            report.actualMs(),
            report.state().isFinal()
                ? 0
                : Math.max(0, System.currentTimeMillis() - report.submittedEpochMs()));
    long remainingMillis =
        report.state().isFinal()
            ? 0
            : Objects.requireNonNullElse(
                report.remainingMs(), Math.max(1, report.estimatedMs() - elapsedMillis));
    json.put("elapsed_ms", elapsedMillis);
    json.put("remaining_ms", remainingMillis);
    json.put(
        "progress",
        report.state().isFinal()
            ? 1
            : Math.floor(1000.0 * elapsedMillis / (elapsedMillis + Math.max(1, remainingMillis)))
                / 1000);
    SnapshotReport.listWarnings(report.snapshots()).forEach(json.putArray("warnings")::add);
    for (JsonNode snapshot : json.path("snapshots")) {
      for (String field : List.of("snapshot", "taken_at")) {
        if (snapshot.path(field).asText().isEmpty()) {
          ((ObjectNode) snapshot).putNull(field);
        }
      }
    }
    for (JsonNode planSwitch : json.path("switches")) {
      if (planSwitch.hasNonNull("kind")) {
        ((ObjectNode) planSwitch).put("kind", Ascii.toLowerCase(planSwitch.get("kind").asText()));
      }
    }
    QueryError error = report.error();
    return json.set("error", error == null ? null : formatError(error));
  }

  /** Returns a report for a list: without its details, and with at most the start of long SQL. */
  public static ObjectNode formatSummary(QueryReport report) {
    String sql = report.sql();
    int length =
        sql.offsetByCodePoints(
            0, Math.min(sql.codePointCount(0, sql.length()), MAX_LISTED_SQL_LENGTH));
    return formatReport(report)
        .put("sql", sql.substring(0, length))
        .without(List.of("stages", "snapshots", "switches"));
  }

  public static ObjectNode formatError(QueryError error) {
    ObjectNode json =
        MAPPER.createObjectNode().put("sqlstate", error.sqlState()).put("message", error.message());
    Optional.ofNullable(error.detail()).ifPresent(detail -> json.put("detail", detail));
    Optional.ofNullable(error.hint()).ifPresent(hint -> json.put("hint", hint));
    return error.position() > 0 ? json.put("position", error.position()) : json;
  }

  public static ObjectNode formatAnnotations(QueryAnnotations annotations) {
    return MAPPER.valueToTree(annotations);
  }

  public static ObjectNode formatStatus(ClusterStatus status) {
    return MAPPER.valueToTree(status);
  }
}
