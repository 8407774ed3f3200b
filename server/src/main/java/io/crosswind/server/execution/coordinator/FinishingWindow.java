package io.crosswind.server.execution.coordinator;

import io.crosswind.server.cluster.querylog.FinishingMark;
import io.crosswind.server.cluster.querylog.QueryLog;
import io.crosswind.server.concurrent.Timeouts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a streamed query's {@link FinishingMark} set around its estimated end. An answer that ends
 * within this window does not wait for the commit of its outcome. Outside it, a failure of this
 * node makes the query failed instead of unknown. See journal/cluster-finishing-record.md.
 */
final class FinishingWindow {
  /** The window opens this long before the estimated end. */
  private static final long LEAD_MILLIS = 1_000;

  /**
   * It closes this long after the estimated end, when a commit is a small part of the latency.
   * Tests set the system property.
   */
  private final long overrunMillis = Long.getLong("crosswind.finishingOverrunMillis", 2_000);

  private final QueryLog log;
  private final String queryId;
  private final long estimatedMillis;
  private FinishingMark mark;
  private CompletableFuture<Boolean> markCommit;
  private Timeouts.@Nullable Timeout timer;
  private boolean isFrozen;

  /** {@code savedMark} is the mark in the save of the query. */
  FinishingWindow(QueryLog log, String queryId, long estimatedMillis, FinishingMark savedMark) {
    this.log = log;
    this.queryId = queryId;
    this.estimatedMillis = estimatedMillis;
    mark = savedMark;
    isFrozen = mark == FinishingMark.REVOKED;
    markCommit = CompletableFuture.completedFuture(mark == FinishingMark.SET);
  }

  static FinishingMark getInitialMark(long estimatedMillis) {
    return estimatedMillis <= LEAD_MILLIS ? FinishingMark.SET : FinishingMark.ABSENT;
  }

  synchronized void start(long elapsedMillis) {
    long remainingMillis = estimatedMillis - elapsedMillis;
    if (mark == FinishingMark.SET) {
      scheduleTask(remainingMillis + overrunMillis, this::revokeMark);
    } else {
      scheduleTask(remainingMillis - LEAD_MILLIS, this::setMark);
    }
  }

  /** Makes the answer wait for the commit of its outcome, unless it has already ended. */
  synchronized void revokeMark() {
    if (isFrozen) {
      return;
    }
    markCommit = CompletableFuture.completedFuture(false);
    var _ = freezeMark();
    if (mark == FinishingMark.SET) {
      var _ = log.markFinishing(queryId, FinishingMark.REVOKED);
    }
    mark = FinishingMark.REVOKED;
  }

  /**
   * Prevents further changes. Given that the query is saved, the result completes with true once no
   * other node can record a failure or a cancellation.
   */
  synchronized CompletableFuture<Boolean> freezeMark() {
    isFrozen = true;
    if (timer != null) {
      timer.close();
    }
    return markCommit;
  }

  private synchronized void setMark() {
    if (!isFrozen) {
      mark = FinishingMark.SET;
      markCommit = log.markFinishing(queryId, mark);
      scheduleTask(LEAD_MILLIS + overrunMillis, this::revokeMark);
    }
  }

  private void scheduleTask(long delayMillis, Runnable task) {
    if (!isFrozen) {
      timer = Timeouts.scheduleTask(Duration.ofMillis(Math.max(1, delayMillis)), task);
    }
  }
}
