package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.execution.worker.DeliveryBudget;
import io.crosswind.server.execution.worker.ResultDecoder;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.SnapshotReport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A query that the {@link ResultCache} answers. It has the entry's snapshots, and no stage. */
record CacheHit(
    QueryRequest request,
    ResultCache.Entry entry,
    Reservation reservation,
    DeliveryBudget.Account deliveryAccount)
    implements QueryWork {
  @Override
  public QueryRequest getRequest() {
    return request;
  }

  @Override
  public void requestStart(Assignment.QueryContext context, RetryBudget retryBudget) {}

  @Override
  public List<SnapshotReport> awaitProofs(CancellationToken cancellation) {
    return List.of();
  }

  @Override
  public BatchSource openResult(boolean isPrinted, CancellationToken cancellation) {
    Deque<Spool.Morsel> morsels = new ArrayDeque<>(entry.listMorsels());
    return new ResultDecoder(morsels::poll, isPrinted, deliveryAccount, cancellation);
  }

  @Override
  public ExecutionSummary summarize() {
    return new ExecutionSummary(List.of(), entry.snapshots(), List.of());
  }

  @Override
  public double getWorkShare() {
    return 0;
  }

  @Override
  public double predictRemainingSeconds() {
    return 0;
  }

  @Override
  public boolean isRetryBudgetExhausted() {
    return false;
  }

  @Override
  public Optional<String> findChangedSource() {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<?> stopReading(@Nullable QueryError error) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public void abandon() {}

  @Override
  public void close(Ending ending) {
    reservation.close();
    deliveryAccount.close();
  }
}
