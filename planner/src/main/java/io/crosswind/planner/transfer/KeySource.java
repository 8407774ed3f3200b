package io.crosswind.planner.transfer;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.List;

/** Rows that supply keys. */
public interface KeySource {
  List<Variable> columns();

  double rowCount();

  /** Returns the estimated values of an expression over {@link #columns}. */
  ValueCounts countValues(Scalar key);
}
