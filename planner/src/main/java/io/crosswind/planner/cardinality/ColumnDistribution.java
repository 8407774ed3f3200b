package io.crosswind.planner.cardinality;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.constant.ApproximateValue;
import io.crosswind.planner.constant.ValueScale;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The distribution of one column's values. Each method returns a fraction of all rows. */
final class ColumnDistribution {
  /** Parsing a column's statistics costs more than an estimate, so it happens once per catalog. */
  private static final Cache<ColumnStatistics, ColumnDistribution> CACHE =
      Caffeine.newBuilder().weakKeys().maximumSize(20_000).executor(Runnable::run).build();

  private final ValueScale scale;
  private final double distinctCount;
  private final double nullFraction;
  private final List<ApproximateValue> commonValues;
  private final List<Double> commonFrequencies;
  private final List<ApproximateValue> bounds;

  /** The rows that are neither NULL nor one of the most common values. */
  private final double histogramFraction;

  private ColumnDistribution(ColumnStatistics statistics, ValueScale scale) {
    this.scale = scale;
    distinctCount = statistics.distinctCount();
    nullFraction = statistics.nullFraction();
    commonValues = parseValues(statistics.mostCommonValues(), scale);
    commonFrequencies = statistics.mostCommonFrequencies();
    bounds =
        parseValues(statistics.histogramBounds(), scale).stream()
            .filter(bound -> scale == ValueScale.TEXT || !Double.isNaN(bound.number()))
            .toList();
    histogramFraction =
        Math.max(
            0,
            1 - nullFraction - commonFrequencies.stream().mapToDouble(Double::doubleValue).sum());
  }

  /** Returns null if the table has no statistics for the column. */
  static @Nullable ColumnDistribution findDistribution(SourceTable table, String columnName) {
    ColumnStatistics statistics = table.columnStatistics().get(columnName);
    if (statistics == null) {
      return null;
    }
    return CACHE.get(
        statistics,
        _ ->
            new ColumnDistribution(
                statistics,
                table.columns().stream()
                    .filter(column -> column.name().equals(columnName))
                    .map(column -> ValueScale.ofType(column.type().name()))
                    .findFirst()
                    .orElse(ValueScale.TEXT)));
  }

  private static List<ApproximateValue> parseValues(List<String> texts, ValueScale scale) {
    return texts.stream()
        .map(text -> ApproximateValue.ofText(scale, text.stripTrailing()))
        .toList();
  }

  ValueScale getScale() {
    return scale;
  }

  /** The statistics of a wide column have no lists, and so locate no value. */
  boolean listsMostValues() {
    return bounds.size() >= 2 || histogramFraction < 0.5;
  }

  double getNullFraction() {
    return nullFraction;
  }

  /** Returns the frequency of {@code value}, or the mean frequency if it is unknown. */
  double estimateEqual(@Nullable ApproximateValue value) {
    if (value == null) {
      return (1 - nullFraction) / Math.max(1, distinctCount);
    }
    for (int index = 0; index < commonValues.size(); index++) {
      if (compareValues(commonValues.get(index), value) == 0) {
        return commonFrequencies.get(index);
      }
    }
    return histogramFraction / Math.max(1, distinctCount - commonValues.size());
  }

  /** Returns the rows below {@code value}, or up to it if {@code isInclusive}. */
  double estimateBelow(ApproximateValue value, boolean isInclusive) {
    double commonFraction = 0;
    boolean isCommon = false;
    for (int index = 0; index < commonValues.size(); index++) {
      int order = compareValues(commonValues.get(index), value);
      isCommon |= order == 0;
      if (order < 0 || (order == 0 && isInclusive)) {
        commonFraction += commonFrequencies.get(index);
      }
    }
    double position = locateInHistogram(value);
    if (isInclusive && !isCommon && position > 0) {
      position = Math.min(1, position + 1 / Math.max(1, distinctCount - commonValues.size()));
    }
    return commonFraction + histogramFraction * position;
  }

  /**
   * Returns the rows that match, with the histogram bounds as a sample of the less common values.
   * {@code defaultSelectivity} stands in for matches that are too rare to be in that sample.
   */
  double estimateMatching(Predicate<String> predicate, double defaultSelectivity) {
    double commonFraction = 0;
    for (int index = 0; index < commonValues.size(); index++) {
      if (predicate.test(commonValues.get(index).text())) {
        commonFraction += commonFrequencies.get(index);
      }
    }
    double matchCount =
        (double) bounds.stream().map(ApproximateValue::text).filter(predicate).count();
    double priorWeight = bounds.isEmpty() ? 1 : 10;
    return commonFraction
        + histogramFraction
            * (matchCount + priorWeight * defaultSelectivity)
            / (bounds.size() + priorWeight);
  }

  /** Returns the width of the value range on its scale, or NaN if there is no histogram. */
  double computeSpan() {
    return bounds.size() < 2 ? Double.NaN : bounds.getLast().number() - bounds.getFirst().number();
  }

  /** Returns the mean of the values on their scale, or NaN if that is unknown. */
  double computeMean() {
    double sum =
        bounds.isEmpty()
            ? 0
            : histogramFraction
                * bounds.stream().mapToDouble(ApproximateValue::number).average().orElseThrow();
    for (int index = 0; index < commonValues.size(); index++) {
      sum += commonFrequencies.get(index) * commonValues.get(index).number();
    }
    return sum;
  }

  /** Returns the smallest sampled value on its scale, or NaN if there is no histogram. */
  double getLowerBound() {
    return bounds.isEmpty() ? Double.NaN : bounds.getFirst().number();
  }

  private double locateInHistogram(ApproximateValue value) {
    if (bounds.size() < 2) {
      return 0.5;
    }
    int belowCount = 0;
    for (ApproximateValue bound : bounds) {
      belowCount += compareValues(bound, value) < 0 ? 1 : 0;
    }
    if (belowCount == 0 || belowCount == bounds.size()) {
      return belowCount == 0 ? 0 : 1;
    }
    double lower = bounds.get(belowCount - 1).number();
    double offset = (value.number() - lower) / (bounds.get(belowCount).number() - lower);
    return (belowCount - 1 + (Double.isFinite(offset) ? offset : 0.5)) / (bounds.size() - 1);
  }

  private int compareValues(ApproximateValue columnValue, ApproximateValue value) {
    return scale == ValueScale.TEXT || value.scale() == ValueScale.TEXT
        ? columnValue.text().compareToIgnoreCase(value.text().stripTrailing())
        : Double.compare(columnValue.number(), value.number());
  }
}
