package io.crosswind.server.engine.expression;

import com.google.common.collect.Lists;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Vectors;
import java.util.Arrays;
import java.util.List;

/** A compiled condition. Each conjunct sees only the rows that passed the earlier ones. */
public record RowFilter(List<VectorExpression> conjuncts) {

  /** Returns the rows for which the condition is true, in ascending order. */
  public int[] selectRows(Batch batch) {
    int[] rows = Vectors.listRows(0, batch.rowCount());
    int count = rows.length;
    for (int index = 0; index < conjuncts.size() && count > 0; index++) {
      long[] values =
          Words.readWords(
              conjuncts.get(index).evaluate(viewRows(batch, rows, count)), VectorType.BOOLEAN);
      count = 0;
      for (int position = 0; position < values.length; position++) {
        rows[count] = rows[position];
        count += (int) values[position];
      }
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }

  /** Like {@link Batch#filterRows}, but a column is copied only when it is read. */
  public static Batch viewRows(Batch batch, int[] rows, int count) {
    return count == batch.rowCount()
        ? batch
        : new Batch(count, Lists.transform(batch.vectors(), vector -> vector.gather(rows, count)));
  }
}
