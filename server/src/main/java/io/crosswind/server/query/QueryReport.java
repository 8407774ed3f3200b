package io.crosswind.server.query;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.crosswind.planner.error.QueryError;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything that is reported about a query.
 *
 * @param actualMs from submission to the last row; null until the state is final, and if it is
 *     unknown
 * @param sourceMs the time that its statements ran at sources, in sum
 * @param skippedSources the unreachable sources whose partitions are missing from the result
 * @param remainingMs the current prediction; null unless it comes from a running attempt, so it is
 *     never stored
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
    List<SwitchReport> switches,
    long sourceMs,
    List<String> skippedSources,
    @Nullable Long remainingMs,
    @JsonIgnore QueryAccess access) {
  /** A report that an earlier release stored has no {@code skippedSources} or {@code access}. */
  public QueryReport {
    skippedSources = Objects.requireNonNullElse(skippedSources, List.of());
    access = Objects.requireNonNullElse(access, QueryAccess.UNKNOWN);
  }

  public QueryReport(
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
      List<SwitchReport> switches,
      long sourceMs,
      List<String> skippedSources,
      @Nullable Long remainingMs) {
    this(
        id,
        user,
        sql,
        submittedEpochMs,
        state,
        node,
        attempt,
        estimatedMs,
        estimatedP90Ms,
        actualMs,
        rowCount,
        error,
        snapshots,
        stages,
        switches,
        sourceMs,
        skippedSources,
        remainingMs,
        QueryAccess.UNKNOWN);
  }

  public QueryReport(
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
      List<SwitchReport> switches,
      long sourceMs,
      List<String> skippedSources) {
    this(
        id,
        user,
        sql,
        submittedEpochMs,
        state,
        node,
        attempt,
        estimatedMs,
        estimatedP90Ms,
        actualMs,
        rowCount,
        error,
        snapshots,
        stages,
        switches,
        sourceMs,
        skippedSources,
        null,
        QueryAccess.UNKNOWN);
  }

  /** Returns this report with the {@code stages} and {@code sourceMs} of {@code later}. */
  public QueryReport withStatistics(QueryReport later) {
    return new QueryReport(
        id,
        user,
        sql,
        submittedEpochMs,
        state,
        node,
        attempt,
        estimatedMs,
        estimatedP90Ms,
        actualMs,
        rowCount,
        error,
        snapshots,
        later.stages,
        switches,
        later.sourceMs,
        skippedSources,
        remainingMs,
        access);
  }

  /** See {@link QueryAccess#formatOwnerKey}. */
  public String formatOwnerKey() {
    return QueryAccess.formatOwnerKey(user, access.accountId());
  }
}
