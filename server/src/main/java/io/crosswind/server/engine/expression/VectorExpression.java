package io.crosswind.server.engine.expression;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;

/** A compiled scalar. */
public interface VectorExpression {
  /** Returns the value for each row of {@code batch}. */
  ColumnVector evaluate(Batch batch);
}
