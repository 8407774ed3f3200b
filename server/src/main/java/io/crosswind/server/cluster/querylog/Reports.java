package io.crosswind.server.cluster.querylog;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import io.crosswind.server.query.StageReport;
import io.crosswind.server.query.SwitchReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The modified copies of reports that the log needs. */
final class Reports {
  private static final int MAX_STAGE_COUNT = 4_000;
  private static final int MAX_STAGE_SQL_CHARACTER_COUNT = 500_000;
  private static final int MAX_SWITCH_COUNT = 100;
  private static final int MAX_SWITCH_STAGE_COUNT = 1_000;

  /** Applies to each text of an error or a switch, and to the SQL in a listing. */
  private static final int MAX_TEXT_LENGTH = 4_096;

  private Reports() {}

  static QueryReport replaceContent(QueryReport report, String sql, List<StageReport> stages) {
    return replaceDetails(
        report, sql, report.error(), stages, report.switches(), report.sourceMs());
  }

  static QueryReport replaceSourceTime(QueryReport report, long sourceMs) {
    return replaceDetails(
        report, report.sql(), report.error(), report.stages(), report.switches(), sourceMs);
  }

  private static QueryReport replaceDetails(
      QueryReport report,
      String sql,
      @Nullable QueryError error,
      List<StageReport> stages,
      List<SwitchReport> switches,
      long sourceMs) {
    return new QueryReport(
        report.id(),
        report.user(),
        sql,
        report.submittedEpochMs(),
        report.state(),
        report.node(),
        report.attempt(),
        report.estimatedMs(),
        report.estimatedP90Ms(),
        report.actualMs(),
        report.rowCount(),
        error,
        report.snapshots(),
        stages,
        switches,
        sourceMs,
        report.skippedSources(),
        null,
        report.access());
  }

  static QueryReport replaceOutcome(
      QueryReport report, String node, int attempt, QueryState state, @Nullable QueryError error) {
    return new QueryReport(
        report.id(),
        report.user(),
        report.sql(),
        report.submittedEpochMs(),
        state,
        node,
        attempt,
        report.estimatedMs(),
        report.estimatedP90Ms(),
        report.actualMs(),
        report.rowCount(),
        error,
        report.snapshots(),
        report.stages(),
        report.switches(),
        report.sourceMs(),
        report.skippedSources(),
        null,
        report.access());
  }

  /** Returns {@code report} with {@code sql}, without stages, and small enough for a log entry. */
  static QueryReport shrinkSummary(QueryReport report, String sql) {
    QueryError error = report.error();
    return replaceDetails(
        report,
        sql,
        error == null ? null : shrinkError(error),
        List.of(),
        report.switches().stream().limit(MAX_SWITCH_COUNT).map(Reports::shrinkSwitch).toList(),
        report.sourceMs());
  }

  static QueryReport shrinkForListing(QueryReport report) {
    return shrinkSummary(report, truncateText(report.sql()));
  }

  private static QueryError shrinkError(QueryError error) {
    return new QueryError(
        error.sqlState(),
        truncateText(error.message()),
        error.detail() == null ? null : truncateText(error.detail()),
        error.hint() == null ? null : truncateText(error.hint()),
        error.position(),
        error.retryAfterMillis(),
        error.kind(),
        error.cause(),
        error.source());
  }

  private static SwitchReport shrinkSwitch(SwitchReport report) {
    return new SwitchReport(
        report.atMs(),
        truncateText(report.reason()),
        report.keptStages().stream().limit(MAX_SWITCH_STAGE_COUNT).toList(),
        report.abandonedStages().stream().limit(MAX_SWITCH_STAGE_COUNT).toList(),
        report.predictedGainMs(),
        report.kind());
  }

  private static String truncateText(String text) {
    return QueryError.truncateText(text, MAX_TEXT_LENGTH);
  }

  /** Returns the stages, cut so that they fit in one log entry. */
  static List<StageReport> shrinkStages(List<StageReport> allStages) {
    List<StageReport> stages = allStages.stream().limit(MAX_STAGE_COUNT).toList();
    if (stages.stream().mapToLong(stage -> stage.sql().length()).sum()
        > MAX_STAGE_SQL_CHARACTER_COUNT) {
      int maxLength = MAX_STAGE_SQL_CHARACTER_COUNT / stages.size();
      stages = stages.stream().map(stage -> truncateSql(stage, maxLength)).toList();
    }
    return stages;
  }

  private static StageReport truncateSql(StageReport stage, int maxLength) {
    return stage.withDefinition(
        stage.id(),
        QueryError.truncateText(stage.sql(), maxLength),
        stage.inputs(),
        stage.isInFinalPlan());
  }
}
