package io.crosswind.server.cluster.querylog;

import com.github.luben.zstd.Zstd;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.exchange.RecordCodec;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import io.crosswind.server.query.StageReport;
import java.util.List;

/**
 * A query in the replicated state. Stages are most of a report, so they are kept compressed.
 *
 * @param summary the query without its stages
 * @param ownerIncarnation the process that runs it, or 0 if none does
 * @param isResubmitted whether a second submission of its idempotency key was given its ID
 * @param finishedClockMillis the log's clock when the state became final or, until then, at the
 *     save
 */
record LoggedQuery(
    SavedQuery summary,
    byte[] compressedStages,
    long ownerIncarnation,
    boolean isResubmitted,
    long finishedClockMillis) {
  private static final byte[] NO_STAGES = compressStages(List.of());

  private record Stages(List<StageReport> stages) {}

  static LoggedQuery create(SavedQuery query, long ownerIncarnation, long clockMillis) {
    QueryReport report = query.report();
    return new LoggedQuery(
        query.withReport(
            Reports.replaceContent(report, report.sql(), List.of()), query.resultNodes()),
        report.stages().isEmpty() ? NO_STAGES : compressStages(report.stages()),
        ownerIncarnation,
        false,
        clockMillis);
  }

  static byte[] compressStages(List<StageReport> stages) {
    return Zstd.compress(RecordCodec.encodeStored(Stages.class, new Stages(stages)), 1);
  }

  static List<StageReport> decompressStages(byte[] compressedStages) {
    byte[] bytes =
        Zstd.decompress(compressedStages, (int) Zstd.getFrameContentSize(compressedStages));
    return RecordCodec.decodeStored(Stages.class, bytes).stages();
  }

  QueryReport getReport() {
    return summary.report();
  }

  boolean isFinished() {
    return getReport().state().isFinal();
  }

  SavedQuery expandQuery() {
    List<StageReport> stages = decompressStages(compressedStages);
    return summary.withReport(
        Reports.replaceContent(getReport(), getReport().sql(), stages), summary.resultNodes());
  }

  LoggedQuery withOwner(String node, int attempt, long incarnation) {
    QueryReport report =
        Reports.replaceOutcome(getReport(), node, attempt, getReport().state(), null);
    return new LoggedQuery(
        summary.withReport(report, List.of()),
        compressedStages,
        incarnation,
        isResubmitted,
        finishedClockMillis);
  }

  LoggedQuery withFinishingMark(FinishingMark mark) {
    return new LoggedQuery(
        summary.withFinishingMark(mark),
        compressedStages,
        ownerIncarnation,
        isResubmitted,
        finishedClockMillis);
  }

  LoggedQuery withUnknownOutcome(long clockMillis) {
    QueryReport report = getReport();
    QueryError error =
        QueryError.of(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "node %s failed while it was finishing the query; only the client knows whether its answer is complete"
                .formatted(report.node()));
    QueryReport unknown =
        Reports.replaceOutcome(report, report.node(), report.attempt(), QueryState.UNKNOWN, error);
    return new LoggedQuery(
        summary.withReport(unknown, List.of()), compressedStages, 0, false, clockMillis);
  }

  LoggedQuery withStatistics(Command.AppendStatistics statistics) {
    return new LoggedQuery(
        summary
            .withReport(
                Reports.replaceSourceTime(getReport(), statistics.sourceMs()),
                summary.resultNodes())
            .withPendingStatistics(false),
        statistics.compressedStages(),
        ownerIncarnation,
        isResubmitted,
        finishedClockMillis);
  }

  LoggedQuery dropPendingStatistics() {
    return new LoggedQuery(
        summary.withPendingStatistics(false),
        compressedStages,
        ownerIncarnation,
        isResubmitted,
        finishedClockMillis);
  }

  LoggedQuery markResubmitted() {
    return new LoggedQuery(summary, compressedStages, ownerIncarnation, true, finishedClockMillis);
  }
}
