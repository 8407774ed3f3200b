package io.crosswind.planner.cost;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;

/** Decides into how many parts, each on its own connection, a gateway splits a statement. */
public final class StatementParts {
  private static final int MAX_PART_COUNT = 8;
  private static final double MIN_ROUND_TRIP_SECONDS = 0.02;

  /** The payload that fits the initial window together with the pipeline and the row headers. */
  private static final double PART_BYTE_COUNT = 8_000;

  /** The text whose packed form fills the initial window. */
  private static final double ROW_PART_BYTE_COUNT = 35_000;

  /** The least text for which a scan takes another connection, and another core of its server. */
  private static final double PAGE_PART_BYTE_COUNT = 200_000;

  /** The rate of a path on which parts are needed. */
  private static final double CONGESTED_BYTES_PER_SECOND = 5e5;

  private StatementParts() {}

  /** {@code keyByteCount} is the size on the wire, and {@code resultByteCount} that of text. */
  public static int countParts(
      double keyByteCount, double resultByteCount, double roundTripSeconds) {
    double byteCount =
        Math.max(keyByteCount, ResultFormat.computeByteCount(0, resultByteCount, roundTripSeconds));
    return roundTripSeconds < MIN_ROUND_TRIP_SECONDS
        ? 1
        : (int) Math.clamp(Math.ceil(byteCount / PART_BYTE_COUNT), 1, MAX_PART_COUNT);
  }

  /**
   * Returns the parts of a statement that each repeat its work and return a share of its rows. A
   * connection that has lost packets carries about one part's bytes in a round trip, so n parts
   * take {@code transfer / n + n * repeatedSeconds}, which includes sending the inputs again.
   */
  public static int countRowParts(
      double inputByteCount, double byteCount, double idleSeconds, double roundTripSeconds) {
    double windowCount = byteCount / ROW_PART_BYTE_COUNT;
    double repeatedSeconds = idleSeconds + inputByteCount / CONGESTED_BYTES_PER_SECOND;
    double bestCount = Math.sqrt(windowCount * roundTripSeconds / Math.max(repeatedSeconds, 1e-4));
    return roundTripSeconds < MIN_ROUND_TRIP_SECONDS
        ? 1
        : (int) Math.clamp(Math.min(windowCount, bestCount), 1, MAX_PART_COUNT);
  }

  /** Returns the parts of a scan that each read a share of its pages, and get all its inputs. */
  public static int countPageParts(
      double inputByteCount, double byteCount, double roundTripSeconds) {
    return Math.min(
        countRowParts(inputByteCount, byteCount, 0, roundTripSeconds),
        (int) Math.max(1, byteCount / PAGE_PART_BYTE_COUNT));
  }

  /** Returns the parts of {@code stage} if enough connections are free. */
  public static int countParts(Stage stage, double inputByteCount, double roundTripSeconds) {
    if (stage.operation() instanceof Operation.SourceSql sql
        && sql.splittableInput() == Operation.SourceSql.SPLITTABLE_ROWS) {
      WorkEstimate.Work work = stage.work().expected();
      return countRowParts(inputByteCount, work.byteCount(), work.cpuSeconds(), roundTripSeconds);
    }
    if (stage.operation() instanceof Operation.SourceSql sql && sql.chunking() != null) {
      return Math.clamp(
          sql.chunking().maxChunkCount(),
          1,
          countPageParts(inputByteCount, stage.work().expected().byteCount(), roundTripSeconds));
    }
    return stage.operation() instanceof Operation.SourceSql sql && sql.splittableInput() >= 0
        ? countParts(inputByteCount, stage.work().expected().byteCount(), roundTripSeconds)
        : 1;
  }
}
