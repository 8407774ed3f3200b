package io.crosswind.planner.locality;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The sources at which a subtree can run. Its rows are the UNION ALL of its rows at each.
 *
 * @param sources empty if the subtree reads no table, and so has all its rows at any source
 * @param partitionKeys variables whose value decides the source, as {@code layout} states
 * @param layout the values of the partition column by source
 * @param needsOneSource whether two sources might evaluate a subtree without tables differently
 */
public record Location(
    List<String> sources,
    Set<Variable> partitionKeys,
    Map<String, Set<String>> layout,
    boolean needsOneSource) {
  static final Location ANYWHERE = new Location(List.of(), Set.of(), Map.of(), false);
  static final Location ANY_ONE_SOURCE = new Location(List.of(), Set.of(), Map.of(), true);

  boolean isAnywhere() {
    return sources.isEmpty();
  }

  boolean isPartitioned() {
    return sources.size() > 1;
  }

  Location withKeys(Set<Variable> newKeys) {
    return new Location(sources, newKeys, layout, needsOneSource);
  }

  /** Returns whether {@code condition} matches only rows of both locations at the same source. */
  boolean isColocated(Location other, Scalar condition) {
    return !layout.isEmpty()
        && Scalars.listConjuncts(condition).stream()
            .anyMatch(conjunct ->
                conjunct instanceof Comparison(var comparator, var left, var right)
                    && comparator == Comparator.EQUAL
                    && ((isKey(left) && other.isKey(right)) || (isKey(right) && other.isKey(left))))
        && layout.equals(other.layout);
  }

  boolean isKey(Scalar scalar) {
    return scalar instanceof Variable variable && partitionKeys.contains(variable);
  }
}
