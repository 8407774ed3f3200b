package io.crosswind.planner.cost;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.ValueType;
import java.util.List;

/**
 * Decides into how many parts, each on its own connection, a gateway splits a statement.
 *
 * @param windowByteCount see {@link LinkState#getWindowByteCount}
 */
public record StatementParts(double roundTripSeconds, double windowByteCount) {
  private static final int MAX_PART_COUNT = 8;
  private static final double MIN_ROUND_TRIP_SECONDS = 0.02;

  /** The packed keys that fit the initial window together with the pipeline. */
  private static final double KEY_PART_BYTE_COUNT = 8_000;

  /** The least text for which a scan takes another connection, and another core of its server. */
  private static final double PAGE_PART_BYTE_COUNT = 200_000;

  /** A window can collapse at any loss, and a larger part then takes many round trips. */
  private static final double MAX_WINDOW_BYTE_COUNT = 128_000;

  /** The rate of a path on which parts are needed. */
  private static final double CONGESTED_BYTES_PER_SECOND = 5e5;

  public static StatementParts ofPath(LinkState path) {
    return new StatementParts(path.roundTripSeconds(), path.getWindowByteCount());
  }

  /** {@code keyByteCount} is the size on the wire, and {@code resultByteCount} that of text. */
  public int countKeyParts(double keyByteCount, double resultByteCount, List<ValueType> types) {
    return limitPartCount(
        Math.ceil(
            Math.max(
                keyByteCount / KEY_PART_BYTE_COUNT, 1.3 * countWindows(resultByteCount, types))));
  }

  /**
   * Returns the parts of a statement that each repeat its work and return a share of its rows. A
   * connection carries about one window in a round trip, so n parts take {@code transfer / n + n *
   * repeatedSeconds}, which includes sending the inputs again.
   */
  public int countRowParts(
      double inputByteCount, double byteCount, List<ValueType> types, double idleSeconds) {
    double windowCount = countWindows(byteCount, types);
    double repeatedSeconds = idleSeconds + inputByteCount / CONGESTED_BYTES_PER_SECOND;
    double bestCount = Math.sqrt(windowCount * roundTripSeconds / Math.max(repeatedSeconds, 1e-4));
    return limitPartCount(Math.min(Math.ceil(windowCount), bestCount));
  }

  /**
   * Returns the parts of a scan that each read a share of its pages, and get all its inputs. They
   * repeat no read, so they rely on no more than the initial window.
   */
  public int countPageParts(double inputByteCount, double byteCount, List<ValueType> types) {
    return Math.min(
        new StatementParts(roundTripSeconds, LinkState.FIRST_FLIGHT_BYTE_COUNT)
            .countRowParts(inputByteCount, byteCount, types, 0),
        (int) Math.max(1, byteCount / PAGE_PART_BYTE_COUNT));
  }

  /** Returns the parts of {@code stage} if enough connections are free. */
  public int countParts(Stage stage, double inputByteCount) {
    if (!(stage.operation() instanceof Operation.SourceSql sql)) {
      return 1;
    }
    WorkEstimate.Work work = stage.work().expected();
    if (sql.splittableInput() == Operation.SourceSql.SPLITTABLE_ROWS) {
      return countRowParts(
          inputByteCount, work.byteCount(), stage.columnTypes(), work.cpuSeconds());
    }
    if (sql.chunking() != null) {
      return Math.clamp(
          sql.chunking().maxChunkCount(),
          1,
          countPageParts(inputByteCount, work.byteCount(), stage.columnTypes()));
    }
    return sql.splittableInput() >= 0
        ? countKeyParts(inputByteCount, work.byteCount(), stage.columnTypes())
        : 1;
  }

  /**
   * A server whose idle connections exceed the initial window does not restart slow start, and gets
   * the chance to show a window of twice the size.
   */
  private double countWindows(double textByteCount, List<ValueType> types) {
    return textByteCount
        * ResultFormat.estimatePackedFraction(types)
        / (windowByteCount > 1.5 * LinkState.FIRST_FLIGHT_BYTE_COUNT
            ? Math.min(2 * windowByteCount, MAX_WINDOW_BYTE_COUNT)
            : LinkState.FIRST_FLIGHT_BYTE_COUNT);
  }

  private int limitPartCount(double partCount) {
    return roundTripSeconds < MIN_ROUND_TRIP_SECONDS
        ? 1
        : (int) Math.clamp(partCount, 1, MAX_PART_COUNT);
  }
}
