package io.crosswind.planner.cardinality;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.constant.ValueScale;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeySource;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The estimated effect of the key filters on one target.
 *
 * @param keyCount 0 for a range
 */
record KeyRestriction(
    Scalar target, KeySource source, double selectivity, double keyCount, double spanFraction) {
  /** Returns the strongest restriction of each target. */
  static Collection<KeyRestriction> listRestrictions(
      List<KeyFilter> filters, VariableStatistics statistics) {
    Map<Scalar, KeyRestriction> restrictions = new LinkedHashMap<>();
    for (KeyFilter filter : filters) {
      restrictions.merge(
          filter.target(),
          filter.isEquality()
              ? ofEquality(filter, statistics)
              : ofBound(filter, filters, statistics),
          (first, second) -> first.selectivity <= second.selectivity ? first : second);
    }
    return restrictions.values();
  }

  /** The smaller domain is assumed to lie within the larger one. */
  private static KeyRestriction ofEquality(KeyFilter filter, VariableStatistics statistics) {
    ValueCounts keys = filter.source().countValues(filter.key());
    double targetDomainSize = statistics.countValues(filter.target(), Map.of()).domainSize();
    return new KeyRestriction(
        filter.target(),
        filter.source(),
        keys.distinctCount() / Math.max(keys.domainSize(), targetDomainSize),
        keys.distinctCount(),
        statistics.getSpanFraction(filter.key()));
  }

  /** Two bounds enclose the ranges of all rows of their source. */
  private static KeyRestriction ofBound(
      KeyFilter filter, List<KeyFilter> filters, VariableStatistics statistics) {
    boolean isUpper = SelectivityEstimator.isUpperBound(filter.comparator());
    List<Scalar> oppositeKeys =
        filters.stream()
            .filter(other ->
                other.target().equals(filter.target())
                    && !other.isEquality()
                    && SelectivityEstimator.isUpperBound(other.comparator()) != isUpper)
            .map(KeyFilter::key)
            .toList();
    if (oppositeKeys.contains(filter.key())) {
      double spanFraction = statistics.getSpanFraction(filter.key());
      return new KeyRestriction(filter.target(), filter.source(), spanFraction, 0, spanFraction);
    }

    double rowCount = Math.max(1, filter.source().rowCount());
    double fraction =
        oppositeKeys.isEmpty()
            ? estimateOneSidedBound(filter)
            : SelectivityEstimator.estimateUnknownRange(
                statistics
                    .findOrigin(filter.target())
                    .map(origin -> origin.column().findDistribution())
                    .orElse(null),
                filter.key(),
                oppositeKeys.getFirst());
    double selectivity =
        Math.max(1 - Math.pow(1 - fraction, rowCount), estimateKeySpan(filter, statistics));
    return new KeyRestriction(filter.target(), filter.source(), selectivity, 0, selectivity);
  }

  /** The expected distance between the extremes of n uniform values is (n - 1) / (n + 1). */
  private static double estimateKeySpan(KeyFilter filter, VariableStatistics statistics) {
    double rowCount = Math.max(1, Math.rint(filter.source().rowCount()));
    return (rowCount - 1)
        / (rowCount + 1)
        * Scalars.listVariables(filter.key()).stream()
            .flatMap(variable -> statistics.findOrigin(variable).stream())
            .mapToDouble(VariableStatistics.Origin::spanFraction)
            .max()
            .orElse(0);
  }

  /**
   * One computed bound on a time usually selects the latest rows. If it does not, their count shows
   * that early, whereas a plan that expects many rows has started its scans by then.
   */
  private static double estimateOneSidedBound(KeyFilter filter) {
    return filter.source().rowCount() <= 1
            && ValueScale.ofType(filter.target().type().name()) == ValueScale.TIME
        ? SelectivityEstimator.DEFAULT_RANGE
        : SelectivityEstimator.DEFAULT_INEQUALITY;
  }
}
