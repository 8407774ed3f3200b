package io.crosswind.server.source;

import io.crosswind.planner.plan.StageProgress;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Follows one statement through its gateway. */
@FunctionalInterface
public interface StatementListener {
  /** Called when the statement is sent to the server, and again if it must be repeated. */
  void markRunning();

  /**
   * Called several times a second while a long statement runs.
   *
   * @param isWaitingForPath whether the server was waiting for the statement's parameters, or had
   *     rows that the gateway has not received
   */
  default void recordSample(boolean isWaitingForPath) {}

  /** Called after a {@link #recordSample} at which the statement was waiting for a lock. */
  default void recordLockWait() {}

  /**
   * Called with true once the server is known to have the statement's snapshot, and with false if a
   * repetition takes a new one. A short statement may only return.
   */
  default void setSnapshotTaken(boolean isTaken) {}

  /** Called if an earlier gateway has already done some or all of the statement's work. */
  default void markResumed() {}

  /** Called before {@link #markRunning} if the statement runs as one of {@code memberCount}. */
  default void markMerged(int memberCount) {}

  /** Called before {@link #markRunning} if a chunked statement runs as an ordinary one. */
  default void markUnchunked() {}

  /** Called before each further chunk, while the scan holds no slot for it. It may block. */
  default void awaitDemand(CancellationToken cancellation) {}

  /** Returns whether the space for the statement's rows is half full. */
  default boolean isSpaceLow() {
    return false;
  }

  /**
   * Returns null if a running statement should deliver further rows, and otherwise a future that
   * completes when its consumers have caught up.
   */
  default @Nullable CompletableFuture<?> findBackpressure() {
    return null;
  }

  /** Called when a running statement starts or stops to wait for {@link #findBackpressure}. */
  default void setPaused(boolean isPaused) {}

  /**
   * Called when the rest of the running statement's rows must be read without a pause: the gateway
   * has aborted it, or the server has sent them all and now times its idle transaction.
   */
  default void endPauses() {}

  /** Called after each chunk of a chunked scan. */
  default void recordScanProgress(StageProgress.ScanProgress progress) {}
}
