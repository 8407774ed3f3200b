package io.crosswind.planner.cardinality;

import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.constant.ApproximateValue;
import io.crosswind.planner.constant.ConstantEvaluator;
import io.crosswind.planner.schema.SourceTable;
import java.util.OptionalDouble;

/** Locates constants in the histograms of stored columns. */
public final class ValuePositions {
  private ValuePositions() {}

  /** Returns the fraction of rows below {@code constant}; empty without fitting statistics. */
  public static OptionalDouble estimateFractionBelow(
      SourceTable table, String columnName, Constant constant, boolean isInclusive) {
    ColumnDistribution column = ColumnDistribution.findDistribution(table, columnName);
    ApproximateValue value = ConstantEvaluator.estimateValue(constant);
    return column == null || value == null || value.scale() != column.getScale()
        ? OptionalDouble.empty()
        : OptionalDouble.of(column.estimateBelow(value, isInclusive));
  }
}
