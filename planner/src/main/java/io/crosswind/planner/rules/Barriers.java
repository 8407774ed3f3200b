package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.FallibleVariables;
import io.crosswind.planner.algebra.Leakproofness;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.schema.TableName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The rules for {@code OFFSET 0}, which stands for a materialized WITH query and for a view that
 * hides rows. No expression above it may raise an error for a row that it does not yield, so no
 * rule removes it.
 */
public final class Barriers {
  private Barriers() {}

  /**
   * Returns whether {@code conjunct} cannot fail, also after its variables become their values.
   *
   * @param outerVariables the variables of outer queries that {@code conjunct} may read
   */
  static boolean canPass(Scalar conjunct, Limit barrier, Set<Variable> outerVariables) {
    return Leakproofness.isLeakproof(conjunct)
        && Scalars.listVariables(conjunct).stream()
            .allMatch(each -> outerVariables.contains(each) || barrier.columns().contains(each))
        && !Conditions.readsAny(conjunct, FallibleVariables.listVariables(barrier));
  }

  /**
   * Moves a top-N or an aggregate of extremes into the barrier below it, where an index can serve
   * it, if it only compares columns in a leakproof way.
   */
  static Relation pushComparisons(Relation operator) {
    List<Scalar> keys =
        switch (operator) {
          case Limit limit when Relations.findRowGoal(limit).isPresent() ->
              List.copyOf(Relations.listKeyVariables(limit));
          case Aggregate aggregate
              when Relations.listKeyVariables(aggregate).isEmpty()
                  && aggregate.calls().stream().allMatch(Barriers::isExtremum) ->
              Relations.listScalars(aggregate);
          default -> List.of();
        };
    return !keys.isEmpty()
            && Relations.listInputs(operator).getFirst() instanceof Limit barrier
            && barrier.isBarrier()
            && barrier.order().isEmpty()
            && keys.stream()
                .allMatch(key ->
                    key instanceof Variable
                        && canPass(new Comparison(Comparator.LESS, key, key), barrier, Set.of()))
        ? Limit.createBarrier(Relations.withInputs(operator, List.of(barrier.input())))
        : operator;
  }

  private static boolean isExtremum(AggregateCall call) {
    return call.routine().schema() == null && Set.of("min", "max").contains(call.routine().name());
  }

  /** Returns the tables whose missing rows could make a barrier yield rows that it now does not. */
  public static Set<TableName> listNonMonotonicTables(Relation root) {
    Set<TableName> tables = new HashSet<>();
    // Before its cast is folded, an offset of 0 is no constant.
    Relations.visit(
        ExpressionSimplifier.simplifyExpressions(root),
        operator -> {
          if (Relations.isBarrier(operator)) {
            collectNonMonotonicTables(operator, tables);
          }
        });
    return tables;
  }

  private static void collectNonMonotonicTables(Relation operator, Set<TableName> tables) {
    int inputCount = Relations.listInputs(operator).size();
    List<Relation> children = Relations.listChildren(operator);
    for (int index = 0; index < children.size(); index++) {
      if (index < inputCount && Relations.isMonotonic(operator, index)) {
        collectNonMonotonicTables(children.get(index), tables);
      } else {
        Relations.listScans(children.get(index)).forEach(scan -> tables.add(scan.table()));
      }
    }
  }
}
