package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.SqlPrinter;
import java.util.ArrayList;
import java.util.List;

/** Prints the SQL of a stage, and lists the inputs that it reads. */
abstract class StagePrinter extends SqlPrinter {
  /** In the order of their parameters or placeholders. */
  final List<InputUse> inputUses = new ArrayList<>();

  /** The stage reads {@code projection} of the output of {@code step} as {@code types}. */
  record InputUse(Step step, Projection projection, List<ValueType> types) {
    static InputUse ofAllColumns(Step step) {
      List<ValueType> types = step.getFragment().types();
      return new InputUse(step, Projection.ofAllColumns(types.size()), types);
    }

    /** All of {@code keys} must be columns of one step. */
    static InputUse ofKeys(List<Step.Keys> keys) {
      Step step = keys.getFirst().step();
      List<Integer> indexes = keys.stream().map(Step.Keys::columnIndex).toList();
      return new InputUse(
          step,
          new Projection(indexes, true),
          indexes.stream().map(step.getFragment().types()::get).toList());
    }

    boolean isSameAs(InputUse other) {
      return step.key() == other.step.key()
          && projection.equals(other.projection)
          && types.equals(other.types);
    }
  }

  /** Returns the index of the input, which is added unless the stage already has it. */
  int addInput(InputUse use) {
    for (int i = 0; i < inputUses.size(); i++) {
      if (inputUses.get(i).isSameAs(use)) {
        return i;
      }
    }
    inputUses.add(use);
    return inputUses.size() - 1;
  }
}
