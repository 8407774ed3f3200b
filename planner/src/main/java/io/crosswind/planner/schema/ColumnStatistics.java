package io.crosswind.planner.schema;

import java.util.List;

/**
 * One row of a source's {@code pg_stats}, with values in PostgreSQL's text format.
 *
 * @param distinctCount the number of distinct non-null values, never a negative fraction
 */
public record ColumnStatistics(
    double nullFraction,
    double distinctCount,
    int averageWidthBytes,
    List<String> mostCommonValues,
    List<Double> mostCommonFrequencies,
    List<String> histogramBounds,
    double correlation) {}
