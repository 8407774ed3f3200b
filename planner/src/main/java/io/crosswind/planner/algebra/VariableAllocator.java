package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.schema.ValueType;

/** Creates the variables of one query. */
public final class VariableAllocator {
  private int nextId;

  /** No existing variable has an ID of {@code firstId} or more. */
  public VariableAllocator(int firstId) {
    nextId = firstId;
  }

  public Variable createVariable(ValueType type) {
    return new Variable(nextId++, type);
  }

  /** Returns an ID for a {@link Relation.With} or a {@link Relation.Recursion}. */
  public int createTableId() {
    return nextId++;
  }

  public int getNextId() {
    return nextId;
  }
}
