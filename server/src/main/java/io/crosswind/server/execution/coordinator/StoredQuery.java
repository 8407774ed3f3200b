package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.results.ResultStore;
import io.crosswind.server.results.ResultWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers an attempt's rows to the result store. Nothing is visible until all of them are there.
 */
final class StoredQuery {
  private StoredQuery() {}

  /** Blocks until the attempt has an outcome. {@code save} is the query's entry into the log. */
  static void storeResult(
      QueryAttempt attempt, CompletableFuture<?> save, CoordinatorServices services) {
    try {
      while (true) {
        try {
          List<String> resultNodes = writeResult(attempt, services.resultStore());
          attempt.getCancellation().await(save);
          attempt.succeed(resultNodes);
          return;
        } catch (QueryException failure) {
          attempt.restartExecution(failure);
        }
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      QueryError error = QueryError.fromThrowable(failure);
      // A save that timed out may be in the log. If a resubmission got its ID, it is taken over.
      boolean isSaved = save.handle((_, refusal) -> refusal == null).join();
      if (!isSaved
          || (!attempt.getCancellation().isCancelled()
              && QueryHandover.tryHandOver(attempt.getSavedReport(), error, services))) {
        attempt.discard(error);
      } else {
        attempt.fail(error);
      }
    }
  }

  private static List<String> writeResult(QueryAttempt attempt, ResultStore resultStore) {
    QueryReport report = attempt.getSavedReport();
    try (ResultWriter writer =
        resultStore.createResult(report.id(), report.attempt(), attempt.getColumns())) {
      BatchSource rows = attempt.openResult();
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        writer.appendBatch(batch);
      }
      var _ = attempt.finishExecution();
      return writer.commit();
    }
  }
}
