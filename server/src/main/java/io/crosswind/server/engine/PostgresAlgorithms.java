package io.crosswind.server.engine;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.plan.JavaAggregate;
import io.crosswind.planner.plan.JavaFunction;

/** Knows the operators that are quadratic in PostgreSQL, but not in Java. */
public final class PostgresAlgorithms {
  private static final long MAX_SMALL_FRAME_OFFSET = 100;

  private PostgresAlgorithms() {}

  public static boolean hasQuadraticOperator(Relation relation) {
    return Relations.contains(
        relation,
        operator ->
            switch (operator) {
              case Relation.Join join ->
                  !join.condition().equals(Scalar.Constant.TRUE)
                      && !JoinCompiler.hasEqualityKey(join);
              case Relation.Window window ->
                  window.calls().stream()
                      .anyMatch(call -> rescansLargeFrames(call, window.getFrame(call)));
              default -> false;
            });
  }

  /** PostgreSQL computes an extremum from scratch whenever the frame's start moves. */
  private static boolean rescansLargeFrames(WindowCall call, WindowFrame frame) {
    return JavaAggregate.resolveRoutine(call.routine())
            .filter(function -> function == JavaAggregate.MIN || function == JavaAggregate.MAX)
            .isPresent()
        && frame.start().kind() != WindowFrame.BoundKind.UNBOUNDED_PRECEDING
        && !(isNearCurrentRow(frame.start()) && isNearCurrentRow(frame.end()));
  }

  private static boolean isNearCurrentRow(WindowFrame.Bound bound) {
    return bound.offset() == null
        ? bound.kind() == WindowFrame.BoundKind.CURRENT_ROW
        : Long.parseLong(JavaFunction.getConstantText(bound.offset())) <= MAX_SMALL_FRAME_OFFSET;
  }
}
