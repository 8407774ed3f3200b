package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cardinality.OperatorEstimator;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.plan.JoinKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An inner join whose duplicates do not count. It keeps the distinct values of the columns that are
 * read later, and is a semi join if one input has none of them.
 *
 * @param distinctColumns those that are read above all joins
 * @param pendingConditions those of the later joins
 */
record DistinctJoin(
    PlanBuilder builder,
    Set<Variable> distinctColumns,
    List<Scalar> conditions,
    List<Scalar> pendingConditions) {
  /**
   * @param isLast whether the consumer's own partial step follows
   * @param conditionListener receives each equality that replaces one of {@code pendingConditions}
   */
  Dataset placeJoin(
      long key,
      Dataset first,
      Dataset second,
      double outputFraction,
      boolean isLast,
      Consumer<Scalar> conditionListener) {
    Set<Variable> fixedColumns =
        DuplicateRemover.addVariables(
            distinctColumns,
            pendingConditions.stream().filter(each -> !equatesIdenticalValues(each)).toList());
    boolean isFirstRead = isReadLater(first, fixedColumns);
    boolean isFirstLeft =
        builder.chooseFlag(
            Fingerprints.mix(key, 5),
            isFirstRead == isReadLater(second, fixedColumns)
                ? countBytes(first) >= countBytes(second)
                : isFirstRead);
    Dataset left = isFirstLeft ? first : second;
    Dataset right = isFirstLeft ? second : first;

    Map<Variable, Scalar> leftKeys = mapKeys(right);
    leftKeys.keySet().removeAll(fixedColumns);
    List<Scalar> laterConditions =
        pendingConditions.stream().map(each -> Scalars.substitute(each, leftKeys)).toList();
    laterConditions.stream()
        .filter(each -> !pendingConditions.contains(each))
        .forEach(conditionListener);
    Set<Variable> usedColumns = DuplicateRemover.addVariables(distinctColumns, laterConditions);

    // A semi join hashes and moves its right input, however large that is.
    boolean isRightSmall =
        countBytes(right) <= Math.max(JoinPlacer.MAX_GATHERED_BYTES, countBytes(left));
    JoinKind kind =
        canBeSemiJoin(left, right, usedColumns)
                && builder.chooseFlag(Fingerprints.mix(key, 3), isRightSmall)
            ? JoinKind.SEMI
            : JoinKind.INNER;
    var remover = new DuplicateRemover(builder);
    List<Dataset> distinctInputs = new ArrayList<>();
    if (kind == JoinKind.INNER) {
      if (remover.chooseInputRemoval(Fingerprints.mix(key, 6), left)) {
        distinctInputs.add(left);
      }
      if (remover.chooseInputRemoval(Fingerprints.mix(key, 7), right)) {
        distinctInputs.add(right);
      }
    }
    var placer = new JoinPlacer(builder, distinctInputs);
    if (isLast) {
      return placer.placeJoin(key, kind, left, right, conditions, outputFraction);
    }
    Estimate rows =
        OperatorEstimator.estimateJoin(
            kind, left.getEstimate(), right.getEstimate(), Scalars.conjoin(conditions));
    double byteFraction =
        DuplicateRemover.estimateByteFraction(
            rows, usedColumns, Math.max(left.countParts(), right.countParts()));
    Dataset joined =
        placer.placeJoin(
            key, kind, left, right, conditions, Math.min(outputFraction, byteFraction));
    return remover.removeDuplicates(Fingerprints.mix(key, 4), joined, usedColumns);
  }

  /** Returns whether a column of {@code input} is read later that the other cannot stand in for. */
  private boolean isReadLater(Dataset input, Set<Variable> fixedColumns) {
    Set<Variable> columns = DuplicateRemover.addVariables(Set.of(), pendingConditions);
    columns.removeAll(mapKeys(input).keySet());
    columns.addAll(fixedColumns);
    return !Collections.disjoint(input.columns(), columns);
  }

  /** Maps columns of {@code input} to those of the other input that the join makes identical. */
  private Map<Variable, Scalar> mapKeys(Dataset input) {
    Map<Variable, Scalar> otherKeys = new HashMap<>();
    for (Scalar condition : conditions) {
      if (condition instanceof Comparison(_, Variable first, Variable second)
          && equatesIdenticalValues(condition)) {
        boolean isFirstOwn = input.columns().contains(first);
        otherKeys.putIfAbsent(isFirstOwn ? first : second, isFirstOwn ? second : first);
      }
    }
    return otherKeys;
  }

  private static boolean equatesIdenticalValues(Scalar condition) {
    return condition instanceof Comparison(var comparator, Variable first, Variable second)
        && comparator == Comparator.EQUAL
        && first.type().equals(second.type())
        && Types.hasIdentityEquality(first.type());
  }

  /** Java may compare all pairs in a semi join without an equality. */
  private boolean canBeSemiJoin(Dataset left, Dataset right, Set<Variable> usedColumns) {
    return Collections.disjoint(right.columns(), usedColumns)
        && JoinKeys.hasEquality(
            new Join(
                JoinKind.SEMI,
                Dataflow.createPlaceholder(left),
                Dataflow.createPlaceholder(right),
                Scalars.conjoin(conditions)));
  }

  private static double countBytes(Dataset dataset) {
    return dataset.getEstimate().getByteCount();
  }
}
