package io.crosswind.planner.dataflow;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds, from the result down, the columns of each dataset that a consumer reads. */
final class ColumnLayouts {
  /** The columns that consumers read, for each dataset that the result depends on. */
  private final TreeMap<Dataset, Set<Variable>> neededColumns =
      new TreeMap<>(comparingInt(Dataset::getSequenceNumber));

  private final IdentityHashMap<Fragment, BoundFragment> boundFragments = new IdentityHashMap<>();

  /** A fragment whose inputs are numbered from 0 and have only the columns that it uses. */
  record BoundFragment(@Nullable Relation relation, List<FragmentInput> fragmentInputs) {}

  ColumnLayouts(Dataset result, List<Variable> columns) {
    neededColumns.put(result, new HashSet<>(columns));
    for (Dataset dataset = result; dataset != null; dataset = neededColumns.lowerKey(dataset)) {
      bindFragments(dataset);
    }
  }

  /** Returns the datasets that the result depends on, each after its inputs. */
  Set<Dataset> listDatasets() {
    return neededColumns.keySet();
  }

  BoundFragment getBoundFragment(Fragment fragment) {
    return requireNonNull(boundFragments.get(fragment));
  }

  List<Variable> getLayout(Dataset dataset) {
    return dataset.columns().stream()
        .filter(requireNonNull(neededColumns.get(dataset))::contains)
        .toList();
  }

  private void bindFragments(Dataset dataset) {
    for (Fragment fragment : dataset.getFragments()) {
      if (fragment.task() instanceof Task.Selection selection) {
        requireNonNull(neededColumns.get(dataset)).addAll(selection.keys());
      }
    }
    List<Variable> layout = getLayout(dataset);
    for (Fragment fragment : dataset.getFragments()) {
      BoundFragment bound = bindFragment(fragment, layout);
      boundFragments.put(fragment, bound);
      for (FragmentInput fragmentInput : bound.fragmentInputs()) {
        Set<Variable> needed =
            neededColumns.computeIfAbsent(fragmentInput.producer(), _ -> new HashSet<>());
        needed.addAll(fragmentInput.columns());
        needed.addAll(fragmentInput.partitionKey().columns());
      }
    }
  }

  private static BoundFragment bindFragment(Fragment fragment, List<Variable> layout) {
    List<FragmentInput> fragmentInputs = new ArrayList<>(fragment.fragmentInputs());
    if (!(fragment.task() instanceof Task.Evaluation task)) {
      if (fragment.task() instanceof Task.Selection) {
        fragmentInputs.set(
            0,
            withColumns(
                fragmentInputs.getFirst(),
                layout.stream().filter(fragmentInputs.getFirst().columns()::contains).toList()));
      } else if (fragment.task() instanceof Task.Concatenation) {
        fragmentInputs.replaceAll(fragmentInput -> withColumns(fragmentInput, layout));
      }
      return new BoundFragment(null, fragmentInputs);
    }
    Relation projected = Relations.project(task.relation(), layout);
    if (fragmentInputs.isEmpty()) {
      return new BoundFragment(projected, fragmentInputs);
    }
    Set<Variable> used = FragmentInputAnalysis.listUsedVariables(projected);
    used.addAll(layout);
    for (FragmentInput fragmentInput : fragmentInputs) {
      // A source counts the rows of an input by one of its arrays.
      if (task.engine() == Engine.SOURCE && Collections.disjoint(used, fragmentInput.columns())) {
        used.add(fragmentInput.columns().getFirst());
      }
    }
    fragmentInputs.replaceAll(fragmentInput ->
        fragmentInput.isKeySet()
            ? fragmentInput
            : withColumns(
                fragmentInput, fragmentInput.columns().stream().filter(used::contains).toList()));
    List<Integer> ids = Lists.transform(fragmentInputs, FragmentInput::id);
    Relation numbered =
        Relations.rewrite(
            projected,
            operator -> {
              if (!(operator instanceof Relation.Input input)) {
                return operator;
              }
              int index = ids.indexOf(input.index());
              FragmentInput fragmentInput = fragmentInputs.get(index);
              return new Relation.Input(
                  index, fragmentInput.isKeySet() ? input.columns() : fragmentInput.columns());
            });
    if (task.engine() == Engine.SOURCE) {
      numbered =
          Relations.rewriteScalars(
              numbered,
              scalar ->
                  scalar instanceof InputArray array
                      ? new InputArray(
                          ids.indexOf(array.inputIndex()), array.columnIndex(), array.type())
                      : scalar);
    }
    return new BoundFragment(numbered, fragmentInputs);
  }

  private static FragmentInput withColumns(FragmentInput fragmentInput, List<Variable> columns) {
    return new FragmentInput(
        fragmentInput.id(),
        fragmentInput.producer(),
        columns,
        fragmentInput.routing(),
        fragmentInput.partitionKey(),
        false);
  }
}
