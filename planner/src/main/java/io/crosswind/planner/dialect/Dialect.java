package io.crosswind.planner.dialect;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.plan.KeyedScan;
import io.crosswind.planner.schema.ValueType;
import java.util.List;

/** The SQL and the abilities of one kind of source. */
public interface Dialect {
  /**
   * Returns one SELECT for {@code source}. A relation without columns prints one dummy column.
   *
   * @param inputColumnCounts for each input of the stage, how many array parameters it has
   */
  String printSourceSql(Relation relation, String source, List<Integer> inputColumnCounts);

  /**
   * Like {@link #printSourceSql}, with a {@link KeyedScan#formatPlaceholder} for each parameter.
   */
  String printWithPlaceholders(Relation relation, String source, List<Integer> inputColumnCounts);

  /**
   * Returns whether {@code scalar} means the same at {@code source} as in the private PostgreSQL.
   * It covers the operators inside subqueries, but ignores where their tables are.
   */
  boolean canEvaluate(Scalar scalar, String source);

  /** Applies {@link #canEvaluate} to the keys, calls and expressions of this operator alone. */
  boolean canEvaluateOperator(Relation operator, String source);

  /** Returns whether an array parameter can take any value of {@code type} to {@code source}. */
  boolean canSendValues(ValueType type, String source);
}
