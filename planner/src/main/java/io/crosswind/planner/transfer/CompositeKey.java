package io.crosswind.planner.transfer;

import io.crosswind.planner.algebra.Scalar;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * Equality filters by one source that a statement tests together, as tuples. Apart they would pass
 * every combination of their values.
 */
public record CompositeKey(List<KeyFilter> filters) {
  /** Up to this many combinations, one array for each column is as good. */
  private static final double MAX_COMBINATION_COUNT = 100;

  /** A column with fewer expected values is taken for a constant. */
  private static final double MIN_DISTINCT_COUNT = 1.5;

  /** Returns the composite keys among those of {@code filters} that {@code isAllowed} accepts. */
  public static List<CompositeKey> listKeys(
      Collection<KeyFilter> filters, Predicate<KeyFilter> isAllowed) {
    if (filters.size() < 2) {
      return List.of();
    }
    List<CompositeKey> keys = new ArrayList<>();
    for (KeyFilter filter : filters) {
      if (!filter.isEquality()
          || filter.keepsNulls()
          || countValues(filter) < MIN_DISTINCT_COUNT
          || !isAllowed.test(filter)) {
        continue;
      }
      CompositeKey key =
          keys.stream().filter(each -> each.hasSource(filter)).findFirst().orElse(null);
      if (key == null) {
        key = new CompositeKey(new ArrayList<>());
        keys.add(key);
      }
      if (!key.listTargets().contains(filter.target())) {
        key.filters().add(filter);
      }
    }
    keys.removeIf(
        key -> key.filters().size() < 2 || key.countCombinations() <= MAX_COMBINATION_COUNT);
    return keys;
  }

  public KeySource getSource() {
    return filters.getFirst().source();
  }

  public List<Scalar> listTargets() {
    return filters.stream().map(KeyFilter::target).toList();
  }

  /** Returns an upper bound of the distinct tuples. */
  public double countTuples() {
    return Math.min(getSource().rowCount(), countCombinations());
  }

  public double countBytes() {
    return countTuples()
        * filters.stream()
            .mapToDouble(each -> getSource().countValues(each.key()).widthBytes())
            .sum();
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean hasSource(KeyFilter filter) {
    return filter.source() == getSource();
  }

  private double countCombinations() {
    return filters.stream().mapToDouble(CompositeKey::countValues).reduce(1, (a, b) -> a * b);
  }

  private static double countValues(KeyFilter filter) {
    return filter.source().countValues(filter.key()).distinctCount();
  }
}
