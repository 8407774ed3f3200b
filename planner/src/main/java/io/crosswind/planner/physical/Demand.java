package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import java.util.List;

/**
 * What the consumer of a relation does with its rows.
 *
 * @param outputFraction the fraction of them that is left after the consumer's partial step
 */
record Demand(List<KeyFilter> filters, double outputFraction) {
  static final Demand ALL_ROWS = new Demand(List.of(), 1);

  static Demand of(List<KeyFilter> filters) {
    return new Demand(filters, 1);
  }

  Demand pushThrough(Relation operator, int inputIndex) {
    return new Demand(KeyFilterPushdown.pushFilters(operator, inputIndex, filters), outputFraction);
  }
}
