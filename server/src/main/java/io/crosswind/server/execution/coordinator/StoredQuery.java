package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchCodec;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.cluster.querylog.SavedQuery;
import io.crosswind.server.concurrent.QueryThreads;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.ResultPage;
import io.crosswind.server.results.ResultStore;
import io.crosswind.server.results.ResultWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Delivers an attempt's rows to the result store, or to the log if they are few. Nothing is visible
 * until all of them are there.
 */
final class StoredQuery {
  /**
   * A result up to this size, with its column descriptions, is part of the log entry that finishes
   * the query. That spares two files, four syncs and a round trip. See
   * journal/clients-http-lookups.md.
   */
  private static final int MAX_INLINE_BYTE_COUNT = 2048;

  private StoredQuery() {}

  /** Starts the thread that ends the attempt. {@code save} is the query's entry into the log. */
  static void startDelivery(
      QueryAttempt attempt, CompletableFuture<?> save, CoordinatorServices services) {
    QueryThreads.startThread(
        () -> storeResult(attempt, save, services),
        failure -> handleFailure(attempt, save, QueryError.fromThrowable(failure), services));
  }

  private static void storeResult(
      QueryAttempt attempt, CompletableFuture<?> save, CoordinatorServices services) {
    if (QueryHandover.tryForcedHandover(attempt, services)) {
      return;
    }
    while (true) {
      try {
        deliverResult(attempt, save, services.resultStore());
        return;
      } catch (QueryException failure) {
        attempt.restartExecution(failure);
      }
    }
  }

  private static void handleFailure(
      QueryAttempt attempt,
      CompletableFuture<?> save,
      QueryError error,
      CoordinatorServices services) {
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

  /** Returns empty once the result has expired; its log entry and files remain somewhat longer. */
  static Optional<ResultPage> readResultPage(
      SavedQuery query, @Nullable String cursor, CoordinatorServices services) {
    QueryReport report = query.report();
    if (query.inlineResult() == null) {
      return query.resultNodes().isEmpty() || services.queryLog().hasRetentionEnded(report)
          ? Optional.empty()
          : services
              .resultStore()
              .readPage(report.id(), query.getResultNumber(), query.resultNodes(), cursor);
    }
    if (cursor != null && !cursor.equals("0")) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "cursor must be a next_cursor of this result");
    }
    return Optional.of(query.inlineResult())
        .filter(_ -> !services.queryLog().hasRetentionEnded(report));
  }

  private static void deliverResult(
      QueryAttempt attempt, CompletableFuture<?> save, ResultStore resultStore) {
    // The size is not known yet, and a handover is cheapest before the work is done.
    resultStore.checkWritable();
    BatchSource rows = attempt.openResult();
    List<Batch> firstBatches = new ArrayList<>();
    long byteCount =
        attempt.getColumns().stream()
            .mapToLong(column -> column.name().length() + column.type().name().length())
            .sum();
    while (byteCount <= MAX_INLINE_BYTE_COUNT) {
      Batch batch = rows.readBatch();
      if (batch == null) {
        var _ = attempt.finishExecution();
        attempt.getCancellation().await(save);
        List<byte[]> encoded =
            firstBatches.stream().map(each -> BatchCodec.encodeBatch(each, 0)).toList();
        attempt.succeedInline(new ResultPage(attempt.getColumns(), encoded, null));
        return;
      }
      if (batch.rowCount() > 0) {
        firstBatches.add(batch);
        byteCount += batch.getByteCount() + batch.rowCount();
      }
    }
    // A log that is restored from a lagging copy repeats every attempt number but the first.
    long resultNumber =
        attempt.getSavedReport().attempt() == 1
            ? 1
            : ThreadLocalRandom.current().nextLong(Integer.MAX_VALUE, Long.MAX_VALUE);
    List<String> resultNodes = writeResult(attempt, resultNumber, firstBatches, rows, resultStore);
    attempt.getCancellation().await(save);
    attempt.succeed(resultNodes, resultNumber);
  }

  private static List<String> writeResult(
      QueryAttempt attempt,
      long resultNumber,
      List<Batch> firstBatches,
      BatchSource rows,
      ResultStore resultStore) {
    QueryReport report = attempt.getSavedReport();
    try (ResultWriter writer =
        resultStore.createResult(report.id(), resultNumber, attempt.getColumns())) {
      firstBatches.forEach(writer::appendBatch);
      firstBatches.clear();
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        writer.appendBatch(batch);
      }
      var _ = attempt.finishExecution();
      return writer.commit(attempt.getCancellation());
    }
  }
}
