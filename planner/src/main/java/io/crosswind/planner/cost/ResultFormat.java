package io.crosswind.planner.cost;

import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.List;

/**
 * Decides whether a server's results and array parameters travel as text or packed, and gives their
 * size.
 */
public final class ResultFormat {
  /** On a shorter path the bytes cost less than packing them. */
  private static final double MIN_PACKED_ROUND_TRIP_SECONDS = 0.01;

  /** As rows, a larger result overflows TCP's initial window if its estimate is a little low. */
  private static final double MIN_PACKED_BYTE_COUNT = 2_000;

  /** A shorter array fits TCP's initial window together with its statement. */
  private static final double MIN_PACKED_ARRAY_BYTE_COUNT = 4_000;

  /** The server holds a packed result until its end, in a temporary file beyond its work_mem. */
  private static final double MAX_PACKED_BYTE_COUNT = 32e6;

  /** The result that repays about 1 kB of SQL for each text column. */
  private static final double MIN_CODED_BYTE_COUNT = 10_000;

  /** About 0.2 for keys and repeated text, 0.5 for a uuid, a number or a time, and 1 for prose. */
  private static final double PACKED_BYTES_PER_TEXT_BYTE = 0.4;

  /** What packing a value, or expanding a key, takes a server beyond the text form. */
  private static final double PACKED_VALUE_SECONDS = 350e-9;

  private ResultFormat() {}

  public static double estimatePackingSeconds(double valueCount, double roundTripSeconds) {
    return roundTripSeconds > MIN_PACKED_ROUND_TRIP_SECONDS ? valueCount * PACKED_VALUE_SECONDS : 0;
  }

  /** {@code isChunk} marks one page range of a scan, whose result is small whatever the scan's. */
  public static boolean isPacked(double textByteCount, boolean isChunk, double roundTripSeconds) {
    return roundTripSeconds > MIN_PACKED_ROUND_TRIP_SECONDS
        && (isChunk || (textByteCount > MIN_PACKED_BYTE_COUNT && canHoldResult(textByteCount)));
  }

  /** Returns whether the text columns of a packed result get a dictionary or numeric codes. */
  public static boolean isTextCoded(double textByteCount, boolean isChunk) {
    return isChunk || textByteCount > MIN_CODED_BYTE_COUNT;
  }

  /** Returns whether a server may compute a whole result before it sends the first row. */
  public static boolean canHoldResult(double textByteCount) {
    return textByteCount < MAX_PACKED_BYTE_COUNT;
  }

  public static boolean isArrayPacked(double textByteCount, double roundTripSeconds) {
    return roundTripSeconds > MIN_PACKED_ROUND_TRIP_SECONDS
        && textByteCount > MIN_PACKED_ARRAY_BYTE_COUNT;
  }

  /** Returns the bytes on the wire. Most results that are too large to pack at once are chunked. */
  public static double computeByteCount(
      double rowCount, double textByteCount, double roundTripSeconds) {
    return computeByteCount(rowCount, textByteCount, List.of(), roundTripSeconds);
  }

  /** {@code types} are those of the result's columns, or empty if they are unknown. */
  public static double computeByteCount(
      double rowCount, double textByteCount, List<ValueType> types, double roundTripSeconds) {
    return ClusterCostModel.MESSAGE_BYTE_COUNT
        + (isPacked(textByteCount, textByteCount >= MAX_PACKED_BYTE_COUNT, roundTripSeconds)
            ? estimatePackedFraction(types) * textByteCount
            : rowCount * 8 + textByteCount * 1.4);
  }

  /** Returns the size of a packed result of {@code types}, for each byte of its text. */
  public static double estimatePackedFraction(List<ValueType> types) {
    double packedByteCount = 0;
    double textByteCount = 0;
    for (ValueType type : types) {
      TypicalValue value = getTypicalValue(VectorType.of(type));
      packedByteCount += value.packedByteCount();
      textByteCount += value.textByteCount();
    }
    return types.isEmpty() ? PACKED_BYTES_PER_TEXT_BYTE : packedByteCount / textByteCount;
  }

  private record TypicalValue(double packedByteCount, double textByteCount) {}

  private static TypicalValue getTypicalValue(VectorType type) {
    return switch (type) {
      case INTEGER, DATE -> new TypicalValue(1.8, 10);
      case TIMESTAMP, TIMESTAMPTZ -> new TypicalValue(4, 20);
      case DECIMAL -> new TypicalValue(3.5, 7);
      case UUID -> new TypicalValue(16, 37);
      default -> new TypicalValue(4, 12);
    };
  }

  /** Returns the bytes on the wire of an input whose columns have {@code types}. */
  public static double computeInputByteCount(
      List<VectorType> types, double textByteCount, double roundTripSeconds) {
    if (!isArrayPacked(textByteCount, roundTripSeconds)) {
      return textByteCount;
    }
    double fraction =
        types.stream().mapToDouble(ResultFormat::getPackedFraction).average().orElse(1);
    return Math.max(MIN_PACKED_ARRAY_BYTE_COUNT, fraction * textByteCount);
  }

  /** Text is packed only if it ends in digits, as most keys do. */
  private static double getPackedFraction(VectorType type) {
    return switch (type) {
      case INTEGER -> 0.2;
      case TEXT -> 0.4;
      case UUID -> 0.45;
      default -> 1;
    };
  }
}
