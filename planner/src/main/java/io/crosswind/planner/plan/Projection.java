package io.crosswind.planner.plan;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The part of a stage's output that one consumer needs. The producer's node applies it before the
 * transfer, and consumers on one node share a transfer if their projections are equal.
 *
 * @param columns indexes into the producer's columns
 * @param isKeySet whether byte-identical rows may be removed, as for the keys of a semi-join
 */
public record Projection(List<Integer> columns, boolean isKeySet) {
  public static Projection ofAllColumns(int columnCount) {
    return new Projection(IntStream.range(0, columnCount).boxed().toList(), false);
  }
}
