package io.crosswind.server.engine.expression;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;

/** Returns a column of the batch, and allocates nothing. */
public record ColumnReference(int columnIndex) implements VectorExpression {
  @Override
  public ColumnVector evaluate(Batch batch) {
    return batch.vectors().get(columnIndex);
  }
}
