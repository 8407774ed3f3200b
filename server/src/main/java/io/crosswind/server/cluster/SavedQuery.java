package io.crosswind.server.cluster;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.query.QueryReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query in the log.
 *
 * @param report as saved, with the node and attempt of the latest takeover, or the final report
 * @param isStored whether the result is stored for HTTP, so that another node can run it again
 * @param resultNodes the nodes that hold the stored result of a succeeded query
 * @param parameterValues what another node needs to run a stored query again; empty otherwise
 * @param timeoutMillis the query's {@code statement_timeout}, or 0 for none
 */
public record SavedQuery(
    QueryReport report,
    SessionSettings settings,
    boolean isStored,
    @Nullable String idempotencyKey,
    List<String> resultNodes,
    List<@Nullable String> parameterValues,
    long timeoutMillis) {
  SavedQuery withReport(QueryReport newReport, List<String> newResultNodes) {
    return new SavedQuery(
        newReport,
        settings,
        isStored,
        idempotencyKey,
        newResultNodes,
        newReport.state().isFinal() ? List.of() : parameterValues,
        timeoutMillis);
  }

  /** Counts the text whose length the client controls. */
  long countCharacters() {
    return report.sql().length()
        + parameterValues.stream().mapToLong(value -> value == null ? 0 : value.length()).sum()
        + report.stages().stream().mapToLong(stage -> stage.sql().length()).sum();
  }
}
