package io.crosswind.server.cluster;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.ResultPage;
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
 * @param inlineResult a succeeded query's result if it is small enough to need no {@code
 *     resultNodes}
 * @param relationsHash identifies the relations that the SQL resolved to, or 0 if unknown
 */
public record SavedQuery(
    QueryReport report,
    SessionSettings settings,
    boolean isStored,
    @Nullable String idempotencyKey,
    List<String> resultNodes,
    List<@Nullable String> parameterValues,
    long timeoutMillis,
    @Nullable ResultPage inlineResult,
    long relationsHash) {
  /** Creates a query that has no result yet. */
  public SavedQuery(
      QueryReport report,
      SessionSettings settings,
      boolean isStored,
      @Nullable String idempotencyKey,
      List<String> resultNodes,
      List<@Nullable String> parameterValues,
      long timeoutMillis) {
    this(
        report,
        settings,
        isStored,
        idempotencyKey,
        resultNodes,
        parameterValues,
        timeoutMillis,
        null,
        0);
  }

  public SavedQuery withRelationsHash(long hash) {
    return new SavedQuery(
        report,
        settings,
        isStored,
        idempotencyKey,
        resultNodes,
        parameterValues,
        timeoutMillis,
        inlineResult,
        hash);
  }

  SavedQuery withReport(QueryReport newReport, List<String> newResultNodes) {
    return withResult(newReport, newResultNodes, inlineResult);
  }

  SavedQuery withResult(
      QueryReport newReport, List<String> newResultNodes, @Nullable ResultPage newInlineResult) {
    return new SavedQuery(
        newReport,
        settings,
        isStored,
        idempotencyKey,
        newResultNodes,
        newReport.state().isFinal() ? List.of() : parameterValues,
        timeoutMillis,
        newInlineResult,
        relationsHash);
  }

  /** Counts the text whose length the client controls. */
  long countCharacters() {
    return report.sql().length()
        + (inlineResult == null
            ? 0
            : inlineResult.encodedBatches().stream().mapToLong(batch -> batch.length).sum())
        + parameterValues.stream().mapToLong(value -> value == null ? 0 : value.length()).sum()
        + report.stages().stream().mapToLong(stage -> stage.sql().length()).sum();
  }
}
