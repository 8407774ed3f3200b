package io.crosswind.testbed.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Everything that clients saw of one query. Each observation is checked against the earlier ones.
 */
final class QueryHistory {
  enum Protocol {
    HTTP,
    WIRE
  }

  /** The first acknowledgement. */
  record Acknowledgement(String id, double estimatedMillis, String nodeId, long timeNanos) {}

  /** The first report of a final state. */
  record FinalReport(JsonNode body, long timeNanos) {
    boolean isSucceeded() {
      return body.path("state").asText().equals("succeeded");
    }

    boolean isUnknown() {
      return body.path("state").asText().equals("unknown");
    }
  }

  private static final Set<String> FINAL_STATES =
      Set.of("succeeded", "failed", "cancelled", "unknown");
  private static final List<String> OUTCOME_FIELDS =
      List.of("state", "attempt", "row_count", "snapshots");

  /** The classes of connections, rollbacks, resources, locks, shutdowns and I/O. */
  private static final Pattern FAULT_SQL_STATE = Pattern.compile("(08|40|53|55|57|58)...");

  /**
   * A coordinator commits the statistics of a final report within this time, if it has a quorum.
   */
  private static final Duration MAX_STATISTICS_DELAY = Duration.ofSeconds(65);

  private static final int MAX_TIMEOUT_DELAY_MILLIS = 1_500;

  final String name;
  final Protocol protocol;
  final CheckedQuery query;

  /** The query's {@code crosswind.random_plan_seed}; 0 for the plan that the planner chooses. */
  volatile int randomPlanSeed;

  /** The query's {@code statement_timeout}; 0 for the default. */
  volatile int timeoutMillis;

  /** The time from the acknowledgement to the client's cancellation; 0 for none. */
  volatile int cancellationDelayMillis;

  final long submitNanos = System.nanoTime();

  /** The versions that were committed before the first submission. */
  final Map<VersionedTable, Long> minimumVersions;

  /** The node to which the client sent its first submission. */
  volatile String firstNodeId = "";

  private final EventLog log;
  private final Set<Promise> violatedPromises = EnumSet.noneOf(Promise.class);
  private @Nullable Acknowledgement acknowledgement;
  private @Nullable FinalReport finalReport;
  private String finalStatistics = "";
  private @Nullable String statisticsChange;
  private @Nullable String clientSqlState;
  private @Nullable Long takeoverNanos;
  private @Nullable Long resultHash;
  private @Nullable Long answerNanos;
  private Map<VersionedTable, Long> answerVersions = Map.of();

  QueryHistory(
      String name,
      Protocol protocol,
      CheckedQuery query,
      Map<VersionedTable, Long> minimumVersions,
      EventLog log) {
    this.name = name;
    this.protocol = protocol;
    this.query = query;
    this.minimumVersions = minimumVersions;
    this.log = log;
    recordEvent("submit " + protocol, query.sql());
  }

  void recordEvent(String event, Object detail) {
    log.recordEvent(name, event, detail);
  }

  /** Reports a violation, once per promise for this query. */
  synchronized void reportViolation(Promise promise, String detail) {
    if (violatedPromises.add(promise)) {
      String id = acknowledgement == null ? "no ID" : acknowledgement.id();
      log.reportViolation(
          promise, name, "%s %s %s: %s".formatted(protocol, query.kind(), id, detail));
    }
  }

  synchronized void observeAcknowledgement(String nodeId, String id, double estimatedMillis) {
    recordEvent("acknowledged by " + nodeId, id);
    if (acknowledgement == null) {
      acknowledgement = new Acknowledgement(id, estimatedMillis, nodeId, System.nanoTime());
    } else if (!acknowledgement.id().equals(id)) {
      reportViolation(Promise.IDEMPOTENT_SUBMISSION, nodeId + " returned the second ID " + id);
    } else {
      checkEstimate(nodeId, estimatedMillis);
    }
  }

  /** Checks a report of {@code GET /v1/queries/ID}, and returns whether its state is final. */
  synchronized boolean observeReport(String nodeId, ObjectNode report) {
    String statistics =
        report.path("source_ms")
            + " "
            + report.path("stages").findValuesAsText("state")
            + report.path("stages").findValuesAsText("actual_rows");
    report.remove("stages");
    checkEstimate(nodeId, report.path("estimated_ms").asDouble(Double.NaN));
    boolean isFinal = FINAL_STATES.contains(report.path("state").asText());
    if (takeoverNanos == null
        && acknowledgement != null
        && (isFinal || !report.path("node").asText().equals(acknowledgement.nodeId()))) {
      takeoverNanos = System.nanoTime();
      if (report.path("attempt").asInt() > 1) {
        recordEvent("takeover seen at " + nodeId, report.path("node").asText());
      }
    }
    if (!isFinal) {
      return false;
    }
    if (finalReport == null) {
      finalReport = new FinalReport(report, System.nanoTime());
      finalStatistics = statistics;
      recordEvent("final report from " + nodeId, report);
      if (report.path("state").asText().equals("failed")) {
        checkError(report.path("error"));
      }
      checkAnswerHasSucceeded();
      checkInterruptionCause(finalReport);
      if (finalReport.isSucceeded() && !report.path("actual_ms").isNumber()) {
        reportViolation(Promise.REPORTED_TIMES, "no actual_ms in " + report);
      }
    }
    if (!statistics.equals(finalStatistics) && statisticsChange == null) {
      statisticsChange = "first %s, then from %s %s".formatted(finalStatistics, nodeId, statistics);
    }
    JsonNode first = finalReport.body();
    if (OUTCOME_FIELDS.stream().anyMatch(field -> !first.path(field).equals(report.path(field)))) {
      reportViolation(
          Promise.SINGLE_OUTCOME, "first %s, then from %s %s".formatted(first, nodeId, report));
    }
    return true;
  }

  private void checkInterruptionCause(FinalReport report) {
    JsonNode body = report.body();
    boolean isCancelledWithoutRequest =
        protocol == Protocol.HTTP
            && cancellationDelayMillis == 0
            && body.path("state").asText().equals("cancelled");
    // A wrong clock may shorten the timeout of a query that is taken over.
    boolean isTimedOutEarly =
        body.path("error").path("message").asText().contains("statement timeout")
            && (timeoutMillis == 0
                || (body.path("attempt").asInt() == 1
                    && Duration.ofNanos(report.timeNanos() - submitNanos).toMillis()
                        < timeoutMillis));
    if (isCancelledWithoutRequest || isTimedOutEarly) {
      reportViolation(Promise.TIMELY_INTERRUPTION, "no request or timeout explains " + body);
    }
  }

  /** Checks the query's state in a response of {@code GET /v1/queries}. */
  synchronized void observeListedState(String nodeId, String state) {
    if (finalReport != null
        && FINAL_STATES.contains(state)
        && !state.equals(finalReport.body().path("state").asText())) {
      reportViolation(
          Promise.SINGLE_OUTCOME,
          "%s lists %s after %s".formatted(nodeId, state, finalReport.body()));
    }
  }

  /** Returns the session parameters that the query needs. */
  Map<String, Integer> getSettings() {
    return Maps.filterValues(
        Map.of("crosswind.random_plan_seed", randomPlanSeed, "statement_timeout", timeoutMillis),
        value -> value != 0);
  }

  private synchronized void checkAnswerHasSucceeded() {
    if (answerNanos != null
        && finalReport != null
        && !finalReport.isSucceeded()
        && !finalReport.isUnknown()) {
      reportViolation(Promise.SINGLE_OUTCOME, "a complete answer for " + finalReport.body());
    }
  }

  /** Records the error that a SQL client got instead of the end of its answer. */
  synchronized void observeError(String sqlState) {
    clientSqlState = sqlState;
  }

  /**
   * Unless the coordinator failed, a final report never changes, and a query whose client got an
   * error has not succeeded. A lost connection and 40003 leave the outcome open.
   */
  synchronized void checkAgreement(FaultTimeline timeline) {
    if (finalReport == null
        || timeline.hasNodeFailed(
            finalReport.body().path("node").asText(),
            submitNanos,
            finalReport.timeNanos() + MAX_STATISTICS_DELAY.toNanos())) {
      return;
    }
    if (timeoutMillis != 0
        && finalReport.body().path("attempt").asInt() == 1
        && finalReport.isSucceeded()
        && finalReport.body().path("actual_ms").asDouble()
            > timeoutMillis + MAX_TIMEOUT_DELAY_MILLIS) {
      reportViolation(
          Promise.TIMELY_INTERRUPTION,
          "statement_timeout was %d ms for %s".formatted(timeoutMillis, finalReport.body()));
    }
    if (statisticsChange != null) {
      reportViolation(Promise.SINGLE_OUTCOME, "the statistics changed: " + statisticsChange);
    }
    if (finalReport.isSucceeded()
        && clientSqlState != null
        && !clientSqlState.matches("08...|40003")) {
      reportViolation(
          Promise.SINGLE_OUTCOME,
          "the client got %s for %s".formatted(clientSqlState, finalReport.body()));
    }
  }

  /** Checks an {@code unknown} final state against the faults of the query's coordinator. */
  synchronized void checkUnknownOutcome(FaultTimeline timeline) {
    if (finalReport == null || !finalReport.isUnknown()) {
      return;
    }
    if (protocol != Protocol.WIRE
        || !finalReport.body().path("error").path("sqlstate").asText().equals("40003")
        || !timeline.hasNodeFailed(firstNodeId, submitNanos, finalReport.timeNanos())) {
      reportViolation(
          Promise.KNOWN_OUTCOME,
          "no failure of the SQL coordinator %s explains %s"
              .formatted(firstNodeId, finalReport.body()));
    }
  }

  private void checkError(JsonNode error) {
    if (error.path("message").asText("").isEmpty()
        || !FAULT_SQL_STATE.matcher(error.path("sqlstate").asText()).matches()) {
      reportViolation(Promise.EXPLICIT_ERROR, "no fault explains the error " + error);
    }
  }

  private void checkEstimate(String nodeId, double estimatedMillis) {
    // A NOTICE may round the estimate to whole milliseconds.
    if (acknowledgement != null
        && !(Math.abs(estimatedMillis - acknowledgement.estimatedMillis()) < 1)) {
      reportViolation(
          Promise.REPORTED_TIMES,
          "estimated_ms was %s, %s reports %s"
              .formatted(acknowledgement.estimatedMillis(), nodeId, estimatedMillis));
    }
  }

  /** Checks a complete answer against the model, and against earlier reads of the same result. */
  synchronized void observeRows(String nodeId, List<String> rows) {
    long hash = rows.stream().mapToLong(String::hashCode).reduce(1, (sum, row) -> sum * 1009 + row);
    if (resultHash != null) {
      if (resultHash == hash) {
        return;
      }
      reportViolation(Promise.DURABLE_RESULT, "the result reads differently from " + nodeId);
    }
    resultHash = hash;
    answerNanos = System.nanoTime();
    checkAnswerHasSucceeded();
    if (rows.isEmpty()) {
      reportViolation(Promise.EXACT_ROWS, "no rows from " + nodeId);
      return;
    }
    try {
      answerVersions = query.versionReader().apply(rows);
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      reportViolation(Promise.EXACT_ROWS, "no table version in " + rows.getFirst() + ": " + e);
      return;
    }
    recordEvent("rows from " + nodeId, rows.size() + " at versions " + answerVersions.values());
    query
        .findDifference(rows, answerVersions)
        .ifPresent(difference -> reportViolation(Promise.EXACT_ROWS, difference));
    if (protocol == Protocol.HTTP
        && finalReport != null
        && finalReport.body().path("row_count").asLong() != rows.size()) {
      reportViolation(Promise.SINGLE_OUTCOME, rows.size() + " rows for " + finalReport.body());
    }
  }

  synchronized @Nullable Acknowledgement getAcknowledgement() {
    return acknowledgement;
  }

  synchronized @Nullable FinalReport getFinalReport() {
    return finalReport;
  }

  /** Returns when a report first showed another coordinator or a final state. */
  synchronized @Nullable Long getTakeoverNanos() {
    return takeoverNanos;
  }

  /** Returns when a client had the whole answer. */
  synchronized @Nullable Long getAnswerNanos() {
    return answerNanos;
  }

  /** Returns the versions that the answer shows, or an empty map if no client got an answer. */
  synchronized Map<VersionedTable, Long> getAnswerVersions() {
    return answerVersions;
  }
}
