package io.crosswind.planner.cost;

import io.crosswind.planner.algebra.Fingerprints;
import java.util.List;

/**
 * A physical quantity that statistics only approximate. Every plan that depends on it shares its
 * correction, whatever the plan's statements are.
 *
 * @param key equal in all queries and on all nodes; it ignores constants
 */
public record Quantity(Kind kind, long key) {
  /** What a quantity measures, and the standard deviation of its log error before any sample. */
  public enum Kind {
    /** The rows of a table. */
    TABLE_ROWS(true, 0.1),
    /** The rows of a table that pass a filter. */
    FILTERED_ROWS(true, 1),
    /** The rows that one key of a join edge matches. */
    ROWS_PER_KEY(true, 1),
    /** What the operators of a statement make of its scans' rows. */
    RESULT_ROWS(true, 0.4),
    ROW_WIDTH(false, 0.5),
    /** The time of a table's row on one access path. */
    ACCESS_SECONDS(false, 0.4),
    /** The time of a filter of comparisons for one row. */
    COMPARISON_SECONDS(false, 0.4),
    /** The time of a filter with function calls for one row. */
    FUNCTION_SECONDS(false, 1.5),
    /** The time of a row in any operator of one engine. */
    ENGINE_SECONDS(false, 0.25),
    /** The time of a row in one chain of operators. */
    OPERATOR_SECONDS(false, 0.5),
    /** The time of one chain of operators without rows. */
    STARTUP_SECONDS(false, 0.8),
    /** The time of one statement in one form. Only a race measures it. */
    FORM_SECONDS(false, 3);

    final boolean dependsOnConstants;
    final double priorDeviation;

    Kind(boolean dependsOnConstants, double priorDeviation) {
      this.dependsOnConstants = dependsOnConstants;
      this.priorDeviation = priorDeviation;
    }

    /** Returns the quantity of this kind that the hash {@code subject} identifies. */
    public Quantity of(long subject) {
      return new Quantity(this, Fingerprints.mix(subject, name().hashCode()));
    }
  }

  boolean isPlanSpecific() {
    return kind == Kind.OPERATOR_SECONDS
        || kind == Kind.STARTUP_SECONDS
        || kind == Kind.FORM_SECONDS;
  }

  /** A summand of an estimate, which is proportional to each of {@code quantities}. */
  public record Term(double amount, List<Quantity> quantities) {
    public Term multiply(double factor) {
      return new Term(amount * factor, quantities);
    }

    public static double sumAmounts(List<Term> terms) {
      double sum = 0;
      for (Term term : terms) {
        sum += term.amount;
      }
      return sum;
    }
  }
}
