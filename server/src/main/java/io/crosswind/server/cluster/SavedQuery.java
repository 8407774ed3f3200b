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
 */
public record SavedQuery(
    QueryReport report,
    SessionSettings settings,
    boolean isStored,
    @Nullable String idempotencyKey,
    List<String> resultNodes,
    List<@Nullable String> parameterValues) {
  SavedQuery withReport(QueryReport newReport, List<String> newResultNodes) {
    return new SavedQuery(
        newReport, settings, isStored, idempotencyKey, newResultNodes, parameterValues);
  }
}
