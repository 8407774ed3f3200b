package io.crosswind.server.operator;

import io.crosswind.planner.plan.Operation;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.DecimalText;
import io.crosswind.server.batch.TextColumn;
import java.util.BitSet;
import java.util.List;

/** Runs an {@link Operation.RangeFilter}. Not thread-safe. */
final class RangeFilterOperator {
  private final DecimalText text = new DecimalText();
  private final List<Operation.Bound> bounds;

  RangeFilterOperator(Operation.RangeFilter filter) {
    bounds = filter.bounds();
  }

  void filterBatch(Batch batch, BatchBuilder output) {
    var droppedRows = new BitSet();
    for (Operation.Bound bound : bounds) {
      TextColumn column = batch.columns().get(bound.column());
      double limit = Double.parseDouble(bound.decimal());
      // Far more than the rounding errors of both conversions to double.
      double tolerance = Math.abs(limit) * 1e-12;
      for (int row = 0; row < batch.rowCount(); row++) {
        if (text.parseValue(column, row)) {
          double value =
              (double) text.getUnscaledValue() / (double) DecimalText.addDigits(1, text.getScale());
          if (bound.isLower() ? value < limit - tolerance : value > limit + tolerance) {
            droppedRows.set(row);
          }
        }
      }
    }
    for (int row = droppedRows.nextClearBit(0);
        row < batch.rowCount();
        row = droppedRows.nextClearBit(row + 1)) {
      output.copyRow(batch, row);
    }
  }
}
