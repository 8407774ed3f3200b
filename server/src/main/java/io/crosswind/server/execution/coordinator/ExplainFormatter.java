package io.crosswind.server.execution.coordinator;

import io.crosswind.server.query.QueryAccess;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.StageReport;
import io.crosswind.server.query.SwitchReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Formats the lines of EXPLAIN and EXPLAIN ANALYZE. */
final class ExplainFormatter {
  private ExplainFormatter() {}

  static List<String> formatPlan(
      String coordinator,
      long estimatedMillis,
      long p90Millis,
      List<StageReport> stages,
      QueryAccess access) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Federated plan on %s: estimated_ms=%d p90_ms=%d"
            .formatted(coordinator, estimatedMillis, p90Millis));
    for (StageReport stage : stages) {
      lines.add(formatHeading(stage));
      lines.add(formatEstimate(stage, access));
      (access.hasPolicies() ? QueryAccess.HIDDEN_SQL : stage.sql())
          .lines()
          .forEach(line -> lines.add("    " + line));
    }
    return lines;
  }

  static List<String> formatReport(QueryReport report) {
    QueryAccess access = report.access();
    List<String> lines = new ArrayList<>();
    lines.add(
        "Federated plan on %s: query_id=%s estimated_ms=%d p90_ms=%d actual_ms=%d rows=%d plan_switches=%d"
            .formatted(
                report.node(),
                report.id(),
                report.estimatedMs(),
                report.estimatedP90Ms(),
                report.actualMs(),
                report.rowCount(),
                report.switches().size()));
    for (StageReport stage : report.stages()) {
      lines.add(formatHeading(stage) + (stage.isInFinalPlan() ? "" : " (abandoned)"));
      lines.add(formatEstimate(stage, access));
      lines.add(
          String.format(
              Locale.ROOT,
              "  actual:    rows=%s ms=%.1f (queue=%.1f source=%.1f network=%.1f) start_ms=%.1f bytes=%s state=%s",
              formatCount(stage.actualRows(), access),
              stage.actualMs(),
              stage.queueMs(),
              stage.sourceMs(),
              stage.networkMs(),
              stage.startMs(),
              formatCount(stage.bytes(), access),
              access.hasHiddenRows() ? "hidden" : stage.state()));
      (access.hasPolicies() ? QueryAccess.HIDDEN_SQL : stage.sql())
          .lines()
          .forEach(line -> lines.add("    " + line));
    }
    for (SwitchReport planSwitch : report.switches()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "Switch at %.0f ms (%s): %s; kept stages %s, abandoned %s, predicted gain %.0f ms",
              planSwitch.atMs(),
              String.valueOf(planSwitch.kind()).toLowerCase(Locale.ROOT),
              access.hasHiddenRows() ? QueryAccess.HIDDEN_REASON : planSwitch.reason(),
              planSwitch.keptStages(),
              planSwitch.abandonedStages(),
              planSwitch.predictedGainMs()));
    }
    return lines;
  }

  private static String formatHeading(StageReport stage) {
    String site =
        stage.site().equals(stage.node())
            ? "node " + stage.node()
            : "server %s via %s".formatted(stage.site(), stage.node());
    return "Stage %d at %s%s"
        .formatted(stage.id(), site, stage.inputs().isEmpty() ? "" : ", inputs " + stage.inputs());
  }

  private static String formatEstimate(StageReport stage, QueryAccess access) {
    return String.format(
        Locale.ROOT,
        "  estimated: rows=%s ms=%.1f",
        formatCount(stage.estimatedRows(), access),
        stage.estimatedMs());
  }

  private static String formatCount(long count, QueryAccess access) {
    return access.hasHiddenRows() ? "hidden" : Long.toString(count);
  }
}
