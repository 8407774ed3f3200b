package io.crosswind.planner.plan;

import org.jspecify.annotations.Nullable;

/**
 * What a stage has done so far. Each duration is measured on the clock of the stage's node.
 *
 * @param byteCount the size of the output so far as uncompressed text
 * @param inputWaitSeconds from dispatch until the inputs were complete
 * @param queueSeconds waiting for a slot or a snapshot
 * @param executionSeconds from sending the statement until the last row, or until now
 * @param networkSeconds the part of {@code executionSeconds} spent between gateway and server
 * @param storageSeconds the part of {@code executionSeconds} in which the server waited for I/O
 * @param attainedSeconds the service received so far, in idle seconds under the load model
 * @param scan null unless the stage is a chunked scan that has started
 */
public record StageProgress(
    State state,
    long rowCount,
    long byteCount,
    double inputWaitSeconds,
    double queueSeconds,
    double executionSeconds,
    double networkSeconds,
    double storageSeconds,
    double attainedSeconds,
    @Nullable ScanProgress scan) {
  /**
   * The chunks of a scan that have finished.
   *
   * @param fraction their share of the table's pages
   * @param busySeconds the sum of their times at the server
   */
  public record ScanProgress(double fraction, double busySeconds) {}

  public static final StageProgress DISPATCHED = new StageProgress(State.WAITING, 0, 0, 0, 0, 0, 0);

  /** Creates the progress of a stage at an idle site without I/O wait. */
  public StageProgress(
      State state,
      long rowCount,
      long byteCount,
      double inputWaitSeconds,
      double queueSeconds,
      double executionSeconds,
      double networkSeconds) {
    this(
        state,
        rowCount,
        byteCount,
        inputWaitSeconds,
        queueSeconds,
        executionSeconds,
        networkSeconds,
        0,
        executionSeconds,
        null);
  }

  public StageProgress withAttainedSeconds(double seconds) {
    return new StageProgress(
        state,
        rowCount,
        byteCount,
        inputWaitSeconds,
        queueSeconds,
        executionSeconds,
        networkSeconds,
        storageSeconds,
        seconds,
        scan);
  }

  /** {@code WAITING} is for inputs and {@code QUEUED} is for a slot. */
  public enum State {
    WAITING,
    QUEUED,
    RUNNING,
    FINISHED,
    FAILED,
    CANCELLED;

    public boolean isFinal() {
      return this == FINISHED || this == FAILED || this == CANCELLED;
    }
  }
}
