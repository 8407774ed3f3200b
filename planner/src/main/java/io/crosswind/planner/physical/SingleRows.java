package io.crosswind.planner.physical;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.cardinality.UniqueColumns;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Fragment;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.schema.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Guesses which datasets have at most one row, because they look up one value of a key. */
final class SingleRows {
  private final Catalog catalog;
  private final Map<Dataset, Boolean> results = new HashMap<>();

  SingleRows(Catalog catalog) {
    this.catalog = catalog;
  }

  boolean isLikelySingleRow(Dataset dataset) {
    Boolean result = results.get(dataset);
    if (result == null) {
      Fragment fragment = dataset.getFragments().getFirst();
      result =
          dataset.getFragments().size() == 1
              && fragment.task() instanceof Task.Evaluation task
              && isSingleRow(fragment, task.relation(), List.of());
      results.put(dataset, result);
    }
    return result;
  }

  /** {@code conjuncts} are those of the filters above {@code relation}. */
  private boolean isSingleRow(Fragment fragment, Relation relation, List<Scalar> conjuncts) {
    return switch (relation) {
      case Scan scan -> isKeyLookup(fragment, scan, conjuncts);
      case Values values -> values.rows().size() <= 1;
      case Relation.Input input -> hasSingleRowInput(fragment, input.index());
      case Filter(var input, var condition) -> {
        List<Scalar> all = new ArrayList<>(conjuncts);
        all.addAll(Scalars.listConjuncts(condition));
        yield isSingleRow(fragment, input, all);
      }
      case Project project ->
          !project.returnsSets() && isSingleRow(fragment, project.input(), conjuncts);
      case Join(var kind, var left, var right, var _) ->
          kind != JoinKind.FULL
              && isSingleRow(fragment, left, conjuncts)
              && (kind == JoinKind.SEMI
                  || kind == JoinKind.ANTI
                  || isSingleRow(fragment, right, conjuncts));
      // Without keys, each partition returns a row.
      case Aggregate aggregate ->
          !aggregate.keys().isEmpty()
              && aggregate.groupingSets().isEmpty()
              && isSingleRow(fragment, aggregate.input(), List.of());
      case SetOperation operation ->
          operation.operator() == SetOperator.EXCEPT
              && isSingleRow(fragment, operation.inputs().getFirst(), List.of());
      case Sort _, Limit _, Window _, DistinctOn _ ->
          isSingleRow(fragment, Relations.listInputs(relation).getFirst(), List.of());
      default -> false;
    };
  }

  private boolean isKeyLookup(Fragment fragment, Scan scan, List<Scalar> conjuncts) {
    List<Scalar> fixedOperands = new ArrayList<>();
    for (Scalar conjunct : conjuncts) {
      if (conjunct instanceof Comparison(var comparator, var left, var right)
          && comparator == Comparator.EQUAL) {
        if (Scalars.listVariables(right).isEmpty()) {
          fixedOperands.add(left);
        } else if (Scalars.listVariables(left).isEmpty()) {
          fixedOperands.add(right);
        }
      } else if (conjunct instanceof ArrayComparison(var comparator, _, var left, InputArray keys)
          && comparator == Comparator.EQUAL
          && hasSingleRowInput(fragment, keys.inputIndex())) {
        fixedOperands.add(left);
      }
    }
    Set<String> names = new HashSet<>();
    for (Scalar operand : fixedOperands) {
      if (operand instanceof Variable column && scan.columns().contains(column)) {
        names.add(scan.columnNames().get(scan.columns().indexOf(column)));
      }
    }
    return UniqueColumns.areLikelyUnique(requireNonNull(catalog.tables().get(scan.table())), names);
  }

  private boolean hasSingleRowInput(Fragment fragment, int inputId) {
    return fragment.fragmentInputs().stream()
        .anyMatch(each -> each.id() == inputId && isLikelySingleRow(each.producer()));
  }
}
