package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.cardinality.Estimate;
import java.util.List;

/**
 * An input of a fragment.
 *
 * @param id the index of the {@code Relation.Input} or {@code InputArray} that reads it
 * @param isKeySet whether equal rows may be removed. Its columns are read by position.
 */
public record FragmentInput(
    int id,
    Dataset producer,
    List<Variable> columns,
    Routing routing,
    PartitionKey partitionKey,
    boolean isKeySet) {
  public Relation.Input toRelation() {
    return new Relation.Input(id, columns);
  }

  double countRows() {
    Estimate estimate = producer.getEstimate();
    return isKeySet ? estimate.countGroups(columns, producer.countParts()) : estimate.rowCount();
  }

  double countBytes() {
    return countRows() * producer.getEstimate().estimateWidth(columns);
  }
}
