package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.dataflow.Dataflow.Read;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import java.util.List;
import java.util.stream.Stream;

/** Derives the {@link Dataset.Properties} of an operator's rows from those of its inputs. */
final class DerivedProperties {
  private DerivedProperties() {}

  static List<List<Variable>> listPartitionKeys(Relation operator, Read first) {
    if (operator instanceof SetOperation
        || (operator instanceof Join join && join.kind() == JoinKind.FULL)) {
      return List.of();
    }
    List<List<Variable>> keys =
        switch (first.routing()) {
          case ALL, REPLICA -> List.of();
          case PARTITION ->
              first.partitionKey().keepsKeysTogether()
                  ? List.of(first.partitionKey().columns())
                  : List.of();
          case SAME_NODE, SAME_INDEX -> first.dataset().getProperties().partitionKeys();
        };
    return operator instanceof Aggregate aggregate
        ? keys.stream().filter(KeyFilterPushdown.listGroupKeys(aggregate)::containsAll).toList()
        : keys;
  }

  static List<Dataset> listOrigins(List<Dataset> producers) {
    return producers.stream()
        .flatMap(each -> Stream.concat(Stream.of(each), each.getProperties().origins().stream()))
        .distinct()
        .toList();
  }
}
