package io.crosswind.planner.optimizer.fragment;

import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Query;
import java.util.List;

/**
 * An uncorrelated query whose rows stages compute.
 *
 * @param body may read other fragments, and has optional {@link KeyFilter}s
 * @param sources each runs {@code body} on its own partitions, and the fragment is the UNION ALL of
 *     their rows; empty if a node runs it
 * @param inputIds the fragments that {@code body} reads, once for each reference
 * @param isPartialAggregate whether its reader merges its groups, so that any split of the rows
 *     works
 */
public record Fragment(
    int id,
    Query body,
    List<String> sources,
    List<ValueType> types,
    List<Integer> inputIds,
    boolean isPartialAggregate) {
  Fragment asPartialAggregate() {
    return new Fragment(id, body, sources, types, inputIds, true);
  }

  public boolean isAtSources() {
    return !sources.isEmpty();
  }
}
