package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.SnapshotReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where an attempt gets its rows: from a group's execution, or from the cache. Thread-safe. */
sealed interface QueryWork permits GroupMember, CacheHit {
  /** How a query leaves. The work model learns nothing if all members are discarded. */
  enum Ending {
    SUCCEEDED,
    FAILED,
    DISCARDED
  }

  QueryRequest getRequest();

  /** See {@link QueryGroup#requestStart}. */
  void requestStart(Assignment.QueryContext context, RetryBudget retryBudget);

  /** Waits for the start, and for the proofs; see {@link ProofConfirmation#awaitResponses}. */
  List<SnapshotReport> awaitProofs(CancellationToken cancellation);

  /** Waits for the start, and returns the rows from the first. Read them after the proofs. */
  BatchSource openResult(boolean isPrinted, CancellationToken cancellation);

  ExecutionSummary summarize();

  default ExecutionProgress getProgress() {
    return ExecutionProgress.NOT_STARTED;
  }

  /** See {@link StageGraph#mapSnapshotNanos}. */
  default Map<String, Long> mapSnapshotNanos() {
    return Map.of();
  }

  /** Returns the passes of the plan, which its estimates may have added to the request. */
  default int getPassCount() {
    return 1;
  }

  /** See {@link PassMonitor#findCorrectedPassCount}. */
  default OptionalInt findCorrectedPassCount() {
    return OptionalInt.empty();
  }

  /** Returns the fraction of the summary's work that this query accounts for. */
  double getWorkShare();

  double predictRemainingSeconds();

  /** Returns whether the execution is subject to another user's memory and spill quotas. */
  default boolean isChargedToOtherUser() {
    return false;
  }

  /** Returns whether the execution has spent its retries, which then count for every member. */
  boolean isRetryBudgetExhausted();

  /** Returns the source whose schema no longer matches the catalog, if that ended the execution. */
  Optional<String> findChangedSource();

  /**
   * Stops reading, after the last row or with {@code error}. The result completes once the reports
   * on the stages have arrived or are late.
   */
  CompletableFuture<?> stopReading(@Nullable QueryError error);

  /** Leaves the stages on the workers for the next attempt, if that can adopt them. */
  void abandon();

  /** Releases this query's reservation. Only the first call has an effect. */
  void close(Ending ending);
}
