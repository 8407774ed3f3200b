package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the consumer of a relation does with its rows.
 *
 * @param outputFraction the fraction of them that is left after the consumer's partial step
 * @param distinctColumns null if each row counts. Otherwise the consumer reads only these columns,
 *     and its result is the same however often a combination of their values occurs.
 */
record Demand(
    List<KeyFilter> filters, double outputFraction, @Nullable Set<Variable> distinctColumns) {
  static final Demand ALL_ROWS = of(List.of());

  static Demand of(List<KeyFilter> filters) {
    return new Demand(filters, 1, null);
  }

  Demand pushThrough(Relation operator, int inputIndex) {
    return new Demand(
        KeyFilterPushdown.pushFilters(operator, inputIndex, filters),
        outputFraction,
        DuplicateRemover.pushColumns(operator, distinctColumns));
  }
}
