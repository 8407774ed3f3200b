package io.crosswind.server.query;

import io.crosswind.planner.error.QueryError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that is reported about a query.
 *
 * @param actualMs from submission to the last row; null until the state is final
 */
public record QueryReport(
    String id,
    String user,
    String sql,
    long submittedEpochMs,
    QueryState state,
    String node,
    int attempt,
    long estimatedMs,
    long estimatedP90Ms,
    @Nullable Long actualMs,
    long rowCount,
    @Nullable QueryError error,
    List<SnapshotReport> snapshots,
    List<StageReport> stages,
    List<SwitchReport> switches) {}
