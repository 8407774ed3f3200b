package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.query.StageReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Fails a running query that reads the old tables of an edited entry in a snapshot that may be
 * newer than the edit. See journal/bugs/bug-takeover-moved-rows.md. For one thread at a time.
 */
final class MovedTableCheck {
  /** A source's first stage may start this long after the submission, which preceded the edit. */
  private static final double MAX_START_MILLIS = 2_000;

  private final ClusterConfig submissionConfig;
  private ClusterConfig comparedConfig;
  private List<TableConfig> movedTables = List.of();

  MovedTableCheck(ClusterConfig submissionConfig) {
    this.submissionConfig = submissionConfig;
    comparedConfig = submissionConfig;
  }

  /** Must follow the arrival of each batch of the result, and of its end. Throws SQLSTATE 40001. */
  @SuppressWarnings("ReferenceEquality") // Each reload creates one instance, and equals is slow.
  void checkSnapshots(ClusterConfig config, QueryWork work) {
    if (config != comparedConfig) {
      comparedConfig = config;
      Set<TableName> names = work.getRequest().query().tables();
      movedTables =
          submissionConfig.tables().stream()
              .filter(table ->
                  names.contains(new TableName("public", table.name())) && table.isMovedIn(config))
              .toList();
    }
    if (movedTables.isEmpty()) {
      return;
    }
    Map<String, Double> startMillisBySource = new HashMap<>();
    for (StageReport stage : work.summarize().stages()) {
      if (stage.isInFinalPlan() && stage.source() != null) {
        double dispatchMillis = Objects.requireNonNullElse(stage.dispatchMs(), 0.0);
        startMillisBySource.merge(
            stage.source(), Math.max(dispatchMillis, stage.startMs() + stage.queueMs()), Math::min);
      }
    }
    for (TableConfig table : movedTables) {
      if (table.partitions().stream()
          .anyMatch(
              each -> startMillisBySource.getOrDefault(each.source(), 0.0) > MAX_START_MILLIS)) {
        throw table.createMoveFailure();
      }
    }
  }
}
