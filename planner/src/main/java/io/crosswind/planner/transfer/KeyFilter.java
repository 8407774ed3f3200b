package io.crosswind.planner.transfer;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The condition that {@code target comparator key} holds for some row of {@code source}.
 *
 * @param keepsNulls whether a row also passes if its target is NULL or if any key is
 * @param isInsideBarrier whether the filter has passed a barrier, to whose output it must add no
 *     row
 */
public record KeyFilter(
    Scalar target,
    Comparator comparator,
    Scalar key,
    KeySource source,
    boolean keepsNulls,
    boolean isInsideBarrier) {
  public KeyFilter(
      Scalar target, Comparator comparator, Scalar key, KeySource source, boolean keepsNulls) {
    this(target, comparator, key, source, keepsNulls, false);
  }

  public KeyFilter withTarget(Scalar newTarget) {
    return new KeyFilter(newTarget, comparator, key, source, keepsNulls, isInsideBarrier);
  }

  KeyFilter enterBarrier() {
    return new KeyFilter(target, comparator, key, source, keepsNulls, true);
  }

  public boolean isEquality() {
    return comparator == Comparator.EQUAL;
  }

  public Set<Variable> listTargetVariables() {
    return Scalars.listVariables(target);
  }

  /**
   * Returns the filters that {@code conjuncts} imply for a relation with {@code columns}, given
   * that their other variables take their values from {@code source}.
   *
   * @param isExact false if an outer join may have replaced the source's values with NULL
   */
  public static List<KeyFilter> deriveFilters(
      List<Scalar> conjuncts, List<Variable> columns, KeySource source, boolean isExact) {
    List<KeyFilter> filters = new ArrayList<>();
    for (Scalar conjunct : conjuncts) {
      if (conjunct instanceof Comparison(var comparator, var left, var right)
          && comparator != Comparator.NOT_EQUAL
          && Objects.equals(left.type().collation(), right.type().collation())) {
        boolean isLeftTarget = isExpressionOf(left, columns);
        Scalar target = isLeftTarget ? left : right;
        Scalar key = isLeftTarget ? right : left;
        boolean keepsNulls = comparator == Comparator.NOT_DISTINCT;
        if ((isLeftTarget || isExpressionOf(right, columns))
            && isExpressionOf(key, source.columns())
            && (isExact || (!keepsNulls && propagatesNulls(key)))) {
          Comparator directed = isLeftTarget ? comparator : comparator.commute();
          filters.add(
              new KeyFilter(
                  target, keepsNulls ? Comparator.EQUAL : directed, key, source, keepsNulls));
        }
      }
    }
    return filters;
  }

  /** Returns whether {@code scalar} is a deterministic function of one or more {@code columns}. */
  public static boolean isExpressionOf(Scalar scalar, Collection<Variable> columns) {
    if (scalar instanceof Variable variable) {
      return columns.contains(variable);
    }
    Set<Variable> variables = Scalars.listVariables(scalar);
    return !variables.isEmpty()
        && columns.containsAll(variables)
        && !Scalars.isVolatile(scalar)
        && !Scalars.hasSubquery(scalar);
  }

  private static boolean propagatesNulls(Scalar key) {
    return Scalars.listVariables(key).stream().allMatch(each -> Scalars.isStrictIn(key, each));
  }
}
