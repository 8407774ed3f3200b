package io.crosswind.planner.dialect;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.plan.KeyedScan;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Optional;

/** The SQL and the abilities of one kind of source. */
public interface Dialect {
  /** What a statement does with the values of an input. */
  enum ParameterUse {
    /** It compares a column with each of them for equality. */
    KEYS,
    /** It takes them as the bounds of ranges. */
    BOUNDS,
    /** It reads them as the rows of a relation. */
    ROWS
  }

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

  /** Returns whether a parameter can take any value of {@code type} to {@code source}. */
  boolean canSendValues(ValueType type, ParameterUse use, String source);

  /** Returns whether {@code source} can evaluate a subtree again for each row of another. */
  boolean canCorrelate(String source);

  /**
   * Returns whether the values that the query reads from {@code source} arrive in the text that the
   * session's portable settings prescribe, given that the source has the session's time zone rules.
   */
  boolean printsSessionText(String source);

  /** Returns why {@link #canEvaluate} is false, as a clause for users. */
  default String describeObstacle(Scalar scalar, String source) {
    return "the source's SQL has no exact equivalent";
  }

  /** Returns whether the values from {@code source} depend on its own time zone database. */
  boolean hasTimeZoneRules(String source);

  /**
   * Returns a weaker condition that {@code source} may evaluate if it cannot evaluate {@code
   * condition}.
   */
  Optional<Scalar> findImpliedCondition(Scalar condition, String source);

  /** Returns the expected size up to which an input is sent to {@code source}. */
  double getMaxParameterBytes(String source);
}
