package io.crosswind.planner.transfer;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.List;
import java.util.stream.IntStream;

/** Matches columns by position. */
public final class Renaming {
  private Renaming() {}

  /** Returns a projection that gives the columns of {@code input} the variables {@code columns}. */
  public static Project renameColumns(Relation input, List<Variable> columns) {
    return renameColumns(input, input.columns(), columns);
  }

  /** Returns a projection of {@code originals} as {@code columns}. */
  public static Project renameColumns(
      Relation input, List<Variable> originals, List<Variable> columns) {
    return new Project(
        input,
        IntStream.range(0, columns.size())
            .mapToObj(index -> new Assignment(columns.get(index), originals.get(index)))
            .toList(),
        false);
  }
}
