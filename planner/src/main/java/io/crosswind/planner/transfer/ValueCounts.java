package io.crosswind.planner.transfer;

/**
 * The estimated values of an expression.
 *
 * @param distinctCount among the rows at hand
 * @param domainSize the values that the filters on this very expression allow, in all rows
 * @param spread the mean number of partitions that hold one value
 * @param widthBytes the mean size as text
 */
public record ValueCounts(
    double distinctCount, double domainSize, double spread, double widthBytes) {
  /** Returns the counts of values that any partition may hold. */
  public static ValueCounts of(double distinctCount, double widthBytes) {
    return new ValueCounts(distinctCount, distinctCount, Double.POSITIVE_INFINITY, widthBytes);
  }

  public ValueCounts limitDistinctCount(double maxCount) {
    return maxCount >= distinctCount
        ? this
        : new ValueCounts(Math.max(1, maxCount), domainSize, spread, widthBytes);
  }

  public ValueCounts raiseDistinctCount(double minCount) {
    return minCount <= distinctCount
        ? this
        : new ValueCounts(minCount, Math.max(minCount, domainSize), spread, widthBytes);
  }

  /** Returns the counts after a filter that passes {@code fraction} of the values. */
  public ValueCounts restrictDomain(double fraction) {
    return new ValueCounts(
        Math.max(1, distinctCount * fraction),
        Math.max(1, domainSize * fraction),
        spread,
        widthBytes);
  }
}
