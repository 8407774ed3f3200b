package io.crosswind.server.cluster;

import com.google.common.base.Ascii;
import io.crosswind.planner.error.QueryError;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import io.crosswind.server.query.StageReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The modified copies of reports that the log needs. */
final class Reports {
  private static final int MAX_STAGE_COUNT = 4_000;
  private static final int MAX_STAGE_SQL_CHARACTER_COUNT = 500_000;
  private static final String ELLIPSIS = "...";

  private Reports() {}

  static QueryReport replaceContent(QueryReport report, String sql, List<StageReport> stages) {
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
        report.error(),
        report.snapshots(),
        stages,
        report.switches());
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
        report.switches());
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
    return new StageReport(
        stage.id(),
        stage.site(),
        stage.node(),
        Ascii.truncate(stage.sql(), maxLength, ELLIPSIS),
        stage.inputs(),
        stage.state(),
        stage.estimatedRows(),
        stage.actualRows(),
        stage.estimatedMs(),
        stage.actualMs(),
        stage.startMs(),
        stage.queueMs(),
        stage.sourceMs(),
        stage.networkMs(),
        stage.bytes(),
        stage.isInFinalPlan());
  }
}
