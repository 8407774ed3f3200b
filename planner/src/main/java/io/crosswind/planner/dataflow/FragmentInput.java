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
 * @param isPrerequisite whether the task does not read it, and may end without rows if it is empty
 */
public record FragmentInput(
    int id,
    Dataset producer,
    List<Variable> columns,
    Routing routing,
    PartitionKey partitionKey,
    boolean isKeySet,
    boolean isPrerequisite) {
  public FragmentInput(
      int id,
      Dataset producer,
      List<Variable> columns,
      Routing routing,
      PartitionKey partitionKey,
      boolean isKeySet) {
    this(id, producer, columns, routing, partitionKey, isKeySet, false);
  }

  public FragmentInput toPrerequisite() {
    return new FragmentInput(id, producer, columns, routing, partitionKey, isKeySet, true);
  }

  public Relation.Input toRelation() {
    return new Relation.Input(id, columns);
  }

  public FragmentInput withProducer(Dataset newProducer, Routing newRouting) {
    return new FragmentInput(
        id, newProducer, columns, newRouting, partitionKey, isKeySet, isPrerequisite);
  }

  double countRows() {
    Estimate estimate = producer.getEstimate();
    int partCount =
        routing == Routing.REPLICA ? producer.getFragments().size() : producer.countParts();
    return isKeySet ? estimate.countGroups(columns, partCount) : estimate.rowCount();
  }

  public double countBytes() {
    return countRows() * producer.getEstimate().estimateWidth(columns);
  }
}
