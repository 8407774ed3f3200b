package io.crosswind.server.source.mysql;

import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.source.PageSample;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Summarizes the sampled values of one column, which arrive in the table's order. */
final class ColumnSummary {
  private static final int MAX_COMMON_VALUE_COUNT = 100;
  private static final int BUCKET_COUNT = 100;
  private static final int MAX_VALUE_LENGTH = 200;
  private static final int FIXED_WIDTH_BYTES = 8;

  /** Among many values, a common one has this many times the average frequency. */
  private static final double MIN_COMMON_RATIO = 3;

  private static final class Occurrences {
    long rowCount;
    long pageCount;
    int lastPageIndex = -1;
  }

  private final VectorType type;
  private final List<String> values = new ArrayList<>();
  private final Map<String, Occurrences> occurrences = new HashMap<>();
  private int rowCount;
  private long characterCount;

  ColumnSummary(ValueType type) {
    this.type = VectorType.of(type);
  }

  int getRowCount() {
    return rowCount;
  }

  void addValue(@Nullable String value, int pageIndex) {
    rowCount++;
    if (value != null) {
      characterCount += value.length();
      values.add(
          value.length() <= MAX_VALUE_LENGTH
              ? value
              : value.substring(0, value.offsetByCodePoints(0, MAX_VALUE_LENGTH / 2)));
      Occurrences own = occurrences.computeIfAbsent(values.getLast(), _ -> new Occurrences());
      own.rowCount++;
      own.pageCount += own.lastPageIndex == pageIndex ? 0 : 1;
      own.lastPageIndex = pageIndex;
    }
  }

  /** {@code hasBounds} is false if the sample covers only the table's start. */
  PageSample.ColumnSample createSample(boolean hasBounds) {
    double minRowCount =
        occurrences.size() <= MAX_COMMON_VALUE_COUNT
            ? 0
            : MIN_COMMON_RATIO * values.size() / occurrences.size();
    List<Map.Entry<String, Occurrences>> common =
        occurrences.entrySet().stream()
            .filter(
                entry -> entry.getValue().pageCount > 1 && entry.getValue().rowCount >= minRowCount)
            .sorted(Comparator.comparingLong(entry -> -entry.getValue().rowCount))
            .limit(MAX_COMMON_VALUE_COUNT)
            .toList();
    Map<String, Occurrences> rare = new HashMap<>(occurrences);
    common.forEach(entry -> rare.remove(entry.getKey()));
    Comparator<String> order =
        type == VectorType.INTEGER || type == VectorType.DECIMAL || type.isFloat()
            ? Comparator.comparingDouble(Double::parseDouble)
            : Comparator.naturalOrder();
    List<String> sorted = values.stream().filter(rare::containsKey).sorted(order).toList();
    int bucketCount =
        hasBounds && type != VectorType.INTERVAL && type != VectorType.OPAQUE
            ? Math.min(BUCKET_COUNT, rare.size() - 1)
            : 0;
    return new PageSample.ColumnSample(
        values.size(),
        type.isTextual()
            ? (int) (1 + characterCount / Math.max(1, values.size()))
            : FIXED_WIDTH_BYTES,
        common.stream().map(Map.Entry::getKey).toList(),
        common.stream().map(entry -> entry.getValue().rowCount).toList(),
        rare.size(),
        rare.values().stream().filter(own -> own.pageCount == 1).count(),
        rare.values().stream().mapToLong(own -> own.pageCount).sum(),
        bucketCount < 1
            ? List.of()
            : IntStream.rangeClosed(0, bucketCount)
                .mapToObj(index -> sorted.get(index * (sorted.size() - 1) / bucketCount))
                .toList(),
        computeCorrelation(order));
  }

  /** Returns Spearman's coefficient between the values and their positions. */
  private double computeCorrelation(Comparator<String> order) {
    List<Integer> positions =
        IntStream.range(0, values.size())
            .boxed()
            .sorted(Comparator.comparing(values::get, order))
            .toList();
    double count = positions.size();
    double squareSum =
        IntStream.range(0, positions.size())
            .mapToDouble(rank -> Math.pow(rank - positions.get(rank), 2))
            .sum();
    return count < 2 ? 1 : 1 - 6 * squareSum / (count * (count * count - 1));
  }
}
