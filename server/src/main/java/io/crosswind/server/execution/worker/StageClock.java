package io.crosswind.server.execution.worker;

import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.StageProgress.State;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.source.SourceTiming;
import io.crosswind.server.source.StatementListener;
import io.crosswind.server.telemetry.StageTracker;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tracks a stage's state, and attributes its time to input wait, queue and execution. */
final class StageClock implements StatementListener {
  private final long assignedNanos = System.nanoTime();
  private final Map<State, Long> nanosByState = new EnumMap<>(State.class);
  private State state = State.WAITING;
  private long stateSinceNanos = assignedNanos;
  private double networkSeconds;
  private int sampleCount;
  private int pathSampleCount;
  private double attainedSeconds;
  private double storageSeconds;
  private boolean isResumed;
  private @Nullable Long snapshotNanos;
  private StageProgress.@Nullable ScanProgress scan;

  private final Spool output;
  private final StageTracker tracker;

  StageClock(Spool output, StageTracker tracker) {
    this.output = output;
    this.tracker = tracker;
  }

  void setExclusive(boolean isExclusive) {
    tracker.setExclusive(isExclusive);
  }

  void markReady() {
    enterState(State.QUEUED);
  }

  @Override
  public void markRunning() {
    enterState(State.RUNNING);
  }

  @Override
  public synchronized void markResumed() {
    isResumed = true;
  }

  @Override
  public synchronized void setSnapshotTaken(boolean isTaken) {
    if (!isTaken) {
      snapshotNanos = null;
    } else if (snapshotNanos == null) {
      snapshotNanos = System.nanoTime();
    }
  }

  synchronized @Nullable Long getSnapshotNanos() {
    return snapshotNanos;
  }

  @Override
  public void markMerged(int memberCount) {
    tracker.markMerged(memberCount);
  }

  @Override
  public void awaitDemand(CancellationToken cancellation) {
    output.awaitDemand(cancellation);
  }

  @Override
  public boolean isSpaceLow() {
    return output.isSpaceLow();
  }

  /** A running statement holds a connection, so it goes on for as long as space is plentiful. */
  @Override
  public @Nullable CompletableFuture<?> findBackpressure() {
    CompletableFuture<?> end = output.findBackpressure();
    return end != null && isSpaceLow() ? end : null;
  }

  @Override
  public void markUnchunked() {
    tracker.markUnchunked();
  }

  /** Counts the time in which a running operator waits for rows as input wait. */
  void setWaiting(boolean isWaiting) {
    enterState(isWaiting ? State.WAITING : State.RUNNING);
  }

  void markFinished() {
    enterState(State.FINISHED);
  }

  void markCancelled() {
    enterState(State.CANCELLED);
  }

  synchronized void markFailed() {
    enterState(State.FAILED);
    state = State.FAILED;
  }

  @Override
  public synchronized void recordSample(boolean isWaitingForPath) {
    sampleCount++;
    pathSampleCount += isWaitingForPath ? 1 : 0;
  }

  /** Like a wait for the path, a wait for a lock is no work, and no fault of the statement. */
  @Override
  public synchronized void recordLockWait() {
    pathSampleCount++;
  }

  @Override
  public synchronized void recordScanProgress(StageProgress.ScanProgress progress) {
    scan = progress;
    setSnapshotTaken(true);
  }

  /** The gateway knows which part of the running time was a wait for a connection or a snapshot. */
  synchronized void applyTiming(SourceTiming timing) {
    setSnapshotTaken(true);
    long waitNanos =
        Math.max(0, getNanos(State.RUNNING) - (long) (timing.executionSeconds() * 1e9));
    nanosByState.merge(State.RUNNING, -waitNanos, Long::sum);
    nanosByState.merge(State.QUEUED, waitNanos, Long::sum);
    networkSeconds = timing.networkSeconds();
    storageSeconds = timing.storageSeconds();
    tracker.recordTransfer(timing.transfer().byteCount(), timing.transfer().seconds());
  }

  synchronized long getReadyNanos() {
    return assignedNanos + getNanos(State.WAITING);
  }

  synchronized StageProgress getProgress() {
    if (state == State.RUNNING) {
      attainedSeconds = tracker.recordProgress(createProgress(state));
    }
    return createProgress(state);
  }

  private StageProgress createProgress(State reportedState) {
    return new StageProgress(
        reportedState,
        output.getRowCount(),
        output.getByteCount(),
        getNanos(State.WAITING) / 1e9,
        getNanos(State.QUEUED) / 1e9,
        getNanos(State.RUNNING) / 1e9,
        state == State.RUNNING && pathSampleCount > 0
            ? getNanos(State.RUNNING) / 1e9 * pathSampleCount / sampleCount
            : networkSeconds,
        storageSeconds,
        // The work model would take a resumed stage's time for that of the whole statement.
        isResumed && reportedState.isFinal() ? 0 : attainedSeconds,
        scan);
  }

  private long getNanos(State measuredState) {
    return nanosByState.getOrDefault(measuredState, 0L)
        + (state == measuredState ? System.nanoTime() - stateSinceNanos : 0);
  }

  private synchronized void enterState(State newState) {
    if (!state.isFinal()) {
      nanosByState.put(state, getNanos(state));
      stateSinceNanos = System.nanoTime();
      state = newState;
      attainedSeconds = tracker.recordProgress(createProgress(state));
    }
  }
}
