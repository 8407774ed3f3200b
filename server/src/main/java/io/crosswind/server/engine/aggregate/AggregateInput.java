package io.crosswind.server.engine.aggregate;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.expression.RowFilter;
import io.crosswind.server.engine.expression.VectorExpression;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of an input feed one accumulator.
 *
 * @param filter null if all rows count
 */
public record AggregateInput(
    int accumulatorIndex, VectorExpression argument, @Nullable RowFilter filter) {

  /** Adds each row of {@code batch} to the group at the same index of {@code groups}. */
  public void addRows(Batch batch, int[] groups, Accumulator accumulator) {
    if (filter == null) {
      accumulator.addValues(groups, argument.evaluate(batch));
      return;
    }
    int[] rows = filter.selectRows(batch);
    if (rows.length > 0) {
      int[] selectedGroups = new int[rows.length];
      Arrays.setAll(selectedGroups, index -> groups[rows[index]]);
      accumulator.addValues(
          selectedGroups, argument.evaluate(RowFilter.viewRows(batch, rows, rows.length)));
    }
  }
}
