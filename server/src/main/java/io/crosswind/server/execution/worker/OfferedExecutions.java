package io.crosswind.server.execution.worker;

import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The executions that this node has taken from their coordinators and offered to a later attempt.
 * An offer keeps rows and source snapshots, so it expires.
 */
final class OfferedExecutions {
  /** How long an execution waits for a new coordinator's request, and then for its assignment. */
  static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private record Entry(WorkerExecution execution, int attempt, long offeredNanos) {}

  private final Map<String, Entry> entries = new HashMap<>();

  /**
   * Returns the offer for {@code request}: {@code execution} if there is one, else whatever an
   * attempt that failed in between has left unclaimed.
   */
  synchronized StageOffer offerExecution(
      StageOffer.Request request, @Nullable WorkerExecution execution) {
    Entry previous = entries.get(request.queryId());
    if (previous != null && previous.attempt() > request.attempt()) {
      releaseAsync(execution);
      return StageOffer.EMPTY;
    }
    if (previous != null && execution != null) {
      releaseAsync(previous.execution());
    }
    WorkerExecution offered =
        execution == null && previous != null ? previous.execution() : execution;
    if (offered == null) {
      return StageOffer.EMPTY;
    }
    entries.put(request.queryId(), new Entry(offered, request.attempt(), System.nanoTime()));
    return offered.createOffer();
  }

  /** Removes the execution that was offered to {@code attempt}. The caller must release it. */
  synchronized @Nullable WorkerExecution takeExecution(String queryId, int attempt) {
    Entry entry = entries.get(queryId);
    if (entry == null || entry.attempt() != attempt) {
      return null;
    }
    entries.remove(queryId);
    return entry.execution();
  }

  void rejectOffer(StageOffer.Rejection rejection) {
    releaseAsync(takeExecution(rejection.queryId(), rejection.attempt()));
  }

  synchronized void releaseOlderThan(long ageNanos) {
    long nowNanos = System.nanoTime();
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (nowNanos - entry.offeredNanos() >= ageNanos) {
        iterator.remove();
        releaseAsync(entry.execution());
      }
    }
  }

  private static void releaseAsync(@Nullable WorkerExecution execution) {
    if (execution != null) {
      Thread.startVirtualThread(execution::release);
    }
  }
}
