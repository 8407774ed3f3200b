package io.crosswind.planner.dataflow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.LogicalTable.Partition;
import io.crosswind.planner.schema.PartitionSummary;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A key filter on a partition column. All partitions are queried, because the keys are unknown when
 * the plan is dispatched, but a {@link Operation.PartitionUnion} in front of each consumer waits
 * only for those whose proven values include a key. The filter leaves the others without rows.
 *
 * @param fragmentInputIndex the position of the keys among the statement's inputs
 * @param valuesByStage the values of each stage's partitions as text; empty if unknown
 */
public record PartitionSelection(int fragmentInputIndex, List<List<String>> valuesByStage) {
  /** With more keys than this for each partition, nearly all partitions are selected. */
  private static final double MAX_KEYS_PER_PARTITION = 2;

  /**
   * Returns how much sooner than the farthest partition of {@code dataset} the selected ones
   * answer.
   */
  public static double predictSavedSeconds(Dataset dataset, Catalog catalog, CostModel costModel) {
    return find(dataset, catalog)
        .map(selection -> {
          FragmentInput keys =
              dataset
                  .getFragments()
                  .getFirst()
                  .fragmentInputs()
                  .get(selection.fragmentInputIndex());
          double[] seconds =
              dataset.listPlacements().stream()
                  .mapToDouble(each ->
                      2
                              * costModel.predictTransferSeconds(
                                  costModel.getCoordinatorNode(), each.node(), 0)
                          + costModel.predictStageSeconds(each.site(), new Work(0, 0, 0), 0))
                  .sorted()
                  .toArray();
          double keyCount =
              Math.max(1, keys.producer().getEstimate().countGroups(keys.columns(), 1));
          // The expected maximum of that many random partitions.
          double expectedSeconds = 0;
          for (int index = 0; index < seconds.length; index++) {
            expectedSeconds +=
                seconds[index]
                    * (Math.pow((index + 1.0) / seconds.length, keyCount)
                        - Math.pow((double) index / seconds.length, keyCount));
          }
          return seconds[seconds.length - 1] - expectedSeconds;
        })
        .orElse(0.0);
  }

  static Optional<PartitionSelection> find(Dataset dataset, Catalog catalog) {
    Fragment fragment = dataset.getFragments().getFirst();
    if (dataset.getFragments().size() > 1
        || fragment.placements().size() < 2
        || fragment.fragmentInputs().isEmpty()
        || !(fragment.task() instanceof Task.Evaluation(var engine, var relation, var _))
        || engine != Engine.SOURCE) {
      return Optional.empty();
    }
    List<PartitionSelection> selections = new ArrayList<>();
    Relations.visit(
        relation,
        operator -> {
          if (operator instanceof Filter(Scan scan, var condition)) {
            LogicalTable table = requireNonNull(catalog.tables().get(scan.table()));
            for (Scalar conjunct : Scalars.listConjuncts(condition)) {
              if (conjunct
                      instanceof ArrayComparison(var _, var _, Variable column, InputArray keys)
                  && scan.columnNames()
                      .get(scan.columns().indexOf(column))
                      .equals(table.partitionColumn())
                  && FragmentInputAnalysis.listRequiredInputs(relation)
                      .contains(keys.inputIndex())) {
                createSelection(fragment, table, column, keys.inputIndex())
                    .ifPresent(selections::add);
              }
            }
          }
        });
    return selections.stream().findFirst();
  }

  private static Optional<PartitionSelection> createSelection(
      Fragment fragment, LogicalTable table, Variable column, int fragmentInputId) {
    int fragmentInputIndex =
        Lists.transform(fragment.fragmentInputs(), FragmentInput::id).indexOf(fragmentInputId);
    FragmentInput keys = fragment.fragmentInputs().get(fragmentInputIndex);
    ValueType keyType = keys.columns().getFirst().type();
    boolean isInteger = Types.isInteger(column.type()) && Types.isInteger(keyType);
    if (!(isInteger || (isPlainText(column.type()) && isPlainText(keyType)))
        || keys.producer().getEstimate().countGroups(keys.columns(), 1)
            > MAX_KEYS_PER_PARTITION * fragment.placements().size()) {
      return Optional.empty();
    }
    return Optional.of(
        new PartitionSelection(
            fragmentInputIndex,
            fragment.listSources().stream()
                .map(source -> listValues(table, source, isInteger))
                .toList()));
  }

  private static boolean isPlainText(ValueType type) {
    return type.collation() == null
        && Set.of("text", "character varying").contains(Types.getBaseName(type));
  }

  /** Returns the values as PostgreSQL prints them, or none, which selects the source always. */
  private static List<String> listValues(LogicalTable table, String source, boolean isInteger) {
    List<String> texts = new ArrayList<>();
    for (int index : PartitionSummary.of(table).indexesBySource().get(source)) {
      Partition partition = table.partitions().get(index);
      if (partition.values().isEmpty()
          || (isInteger
              && !partition.values().stream()
                  .allMatch(each -> each.equals(String.valueOf(Longs.tryParse(each)))))) {
        return List.of();
      }
      texts.addAll(partition.values());
    }
    return texts;
  }
}
