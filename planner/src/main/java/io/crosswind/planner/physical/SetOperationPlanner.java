package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.PartitionKey;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans UNION ALL, INTERSECT and EXCEPT. */
final class SetOperationPlanner {
  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Dataflow dataflow;

  SetOperationPlanner(PlanBuilder builder) {
    this.builder = builder;
    query = builder.query;
    dataflow = builder.dataflow;
  }

  Dataset planOperation(SetOperation operation, Demand demand) {
    List<Relation> inputs = operation.inputs();
    if (operation.operator() == SetOperator.UNION_ALL) {
      List<Dataset> branches = new ArrayList<>();
      for (Relation input : inputs) {
        branches.add(
            builder.planRenamed(
                input, demand.pushThrough(operation, branches.size()), operation.columns()));
      }
      return dataflow.unite(operation, branches);
    }
    List<List<KeyFilter>> filters =
        List.of(
            new ArrayList<>(KeyFilterPushdown.pushFilters(operation, 0, demand.filters())),
            new ArrayList<>(KeyFilterPushdown.pushFilters(operation, 1, demand.filters())));
    boolean isIntersection =
        operation.operator() == SetOperator.INTERSECT
            || operation.operator() == SetOperator.INTERSECT_ALL;
    int firstIndex =
        builder.choose(
            query.getKey(operation, "order"),
            estimateSeconds(inputs.getFirst(), filters.getFirst()),
            isIntersection
                ? estimateSeconds(inputs.getLast(), filters.getLast())
                : Chooser.INVALID);
    Relation firstInput = inputs.get(firstIndex);
    Relation secondInput = inputs.get(1 - firstIndex);
    Dataset first =
        builder.planRenamed(firstInput, Demand.of(filters.get(firstIndex)), firstInput.columns());
    List<Scalar> equalities =
        IntStream.range(0, operation.columns().size())
            .filter(index ->
                Types.hasSameBase(
                    operation.columns().get(index).type(), firstInput.columns().get(index).type()))
            // The equality of an extension's type is not the built-in operator that a key filter
            // prints.
            .filter(index -> !Types.isUserDefined(operation.columns().get(index).type()))
            .<Scalar>mapToObj(index ->
                new Comparison(
                    Comparator.NOT_DISTINCT,
                    secondInput.columns().get(index),
                    firstInput.columns().get(index)))
            .toList();
    List<KeyFilter> secondFilters = filters.get(1 - firstIndex);
    secondFilters.addAll(KeyFilter.deriveFilters(equalities, secondInput.columns(), first, true));
    Dataset second =
        builder.planRenamed(secondInput, Demand.of(secondFilters), secondInput.columns());
    builder.lineage.recordSubset(operation, firstInput);
    return placeOperation(
        operation, firstIndex == 0 ? List.of(first, second) : List.of(second, first), demand);
  }

  private double estimateSeconds(Relation input, List<KeyFilter> filters) {
    return builder.estimator.estimateRows(input, filters).estimateFetchSeconds();
  }

  private Dataset placeOperation(SetOperation operation, List<Dataset> inputs, Demand demand) {
    List<Integer> keyIndexes =
        IntStream.range(0, operation.columns().size())
            .filter(index ->
                inputs.stream()
                    .map(input -> input.columns().get(index).type())
                    .allMatch(type ->
                        query.javaSupport.canHashAlike(type, operation.columns().get(index).type())
                            && Types.hasSameBase(type, operation.columns().get(index).type())))
            .boxed()
            .toList();
    List<Supplier<@Nullable Dataset>> options =
        List.of(
            () ->
                dataflow.evaluate(
                    operation,
                    inputs.stream().map(each -> new Dataflow.Read(each, Routing.ALL)).toList(),
                    dataflow.placeAtCoordinator(),
                    false),
            () ->
                keyIndexes.isEmpty()
                    ? null
                    : dataflow.evaluate(
                        operation,
                        inputs.stream()
                            .map(each ->
                                new Dataflow.Read(
                                    each,
                                    PartitionKey.ofHash(
                                        keyIndexes.stream().map(each.columns()::get).toList())))
                            .toList(),
                        dataflow.placeOnAllNodes(operation),
                        false));
    double byteCount = inputs.stream().mapToDouble(each -> each.getEstimate().getByteCount()).sum();
    int firstSequenceNumber = dataflow.getNextSequenceNumber();
    return builder.chooseDataset(
        query.getKey(operation, "placement"),
        options,
        _ -> byteCount > JoinPlacer.MAX_GATHERED_BYTES,
        dataset ->
            dataflow
                .getTimeline()
                .scoreDataset(dataset, demand.outputFraction(), firstSequenceNumber));
  }
}
