package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.plan.Operation;
import java.util.List;
import java.util.function.Function;

/** What each stage of a fragment computes. */
public sealed interface Task {
  /**
   * A relation whose {@code Relation.Input} leaves are the fragment's inputs.
   *
   * @param divisibleScans the scans whose rows may be split among statements, because the consumer
   *     accepts the UNION ALL of the results
   */
  record Evaluation(Engine engine, Relation relation, List<Scan> divisibleScans) implements Task {}

  /**
   * An operation that passes on rows of its first input, and may append a column.
   *
   * @param operations creates it from the columns of its output, which include {@code keys}
   */
  record Selection(List<Variable> keys, Function<List<Variable>, Operation> operations)
      implements Task {}

  /** An operation that passes on the rows of all inputs, which have the same columns. */
  record Concatenation(Operation.Concatenation operation) implements Task {}

  /** An operation that describes the only input, and whose consumers read all its columns. */
  record Summary(Operation operation) implements Task {}
}
