package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.rewrite.Blocks;
import io.crosswind.planner.optimizer.step.RowEstimate.ValueEstimate;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Grouping;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates one block once, with a greedy join order and the best access path of each table. */
final class BlockEstimator {
  private static final double HAVING_SELECTIVITY = 0.2;
  private static final double RANGE_KEY_SELECTIVITY = 1.0 / 3;

  private final QueryEstimator estimator;
  private final BlockModel model;
  private final StepInputs inputs;
  private final EntryState[] states;
  private double rowCount = 1;
  private double seconds;

  /** The rows of the join after all its conjuncts. */
  private double filteredRowCount;

  /** An entry after its own filters. */
  private static final class EntryState {
    final BlockModel.Entry entry;
    final Map<Expression, Double> keyFractions = new HashMap<>(4);
    List<ValueEstimate> columns = List.of();
    double unfilteredRowCount;

    /** The fraction of the rows that pass the key filters. */
    double keySelectivity = 1;

    double accessSeconds;
    @Nullable PageReads reads;
    boolean isJoined;

    EntryState(BlockModel.Entry entry) {
      this.entry = entry;
    }

    double getRowCount() {
      return Math.max(0.5, unfilteredRowCount * entry.selectivity() * keySelectivity);
    }
  }

  BlockEstimator(QueryEstimator estimator, BlockModel model, StepInputs inputs) {
    this.estimator = estimator;
    this.model = model;
    this.inputs = inputs;
    this.states = new EntryState[model.entries.size()];
  }

  /** A correlated block is estimated for all {@code outerRowCount} evaluations together. */
  RowEstimate estimateBlock(Select select, double outerRowCount) {
    for (int i = 0; i < states.length; i++) {
      states[i] = filterEntry(i, outerRowCount);
    }
    for (int i = 0; i < states.length; i++) {
      joinNextEntry(i == 0);
    }
    for (Query subquery : model.subqueries) {
      seconds +=
          estimator.estimateQuery(subquery, inputs, rowCount).seconds()
              + WorkFormulas.estimateJoinSeconds(0, rowCount, 0);
    }
    rowCount = Math.max(0.5, rowCount * model.residualSelectivity);
    filteredRowCount = rowCount;
    applyOutputClauses(select);
    List<ValueEstimate> columns = new ArrayList<>(select.targets().size());
    for (Expression target : select.targets()) {
      ValueEstimate values = estimateJoinedValues(target);
      columns.add(values.withDistinctCount(Math.min(values.distinctCount(), rowCount)));
    }
    return new RowEstimate(rowCount, columns, seconds);
  }

  private EntryState filterEntry(int index, double outerRowCount) {
    EntryState state = new EntryState(model.entries.get(index));
    TableModel table = state.entry.table();
    if (table != null) {
      state.unfilteredRowCount = table.rowCount;
      state.accessSeconds = table.accessSeconds;
      state.reads = table.accessReads;
    } else {
      RowEstimate estimate =
          estimator.estimateEntry(state.entry.definition(), inputs, outerRowCount);
      state.unfilteredRowCount = estimate.rowCount();
      state.columns = estimate.columns();
      seconds += estimate.seconds();
    }
    for (KeyFilter filter : state.entry.keyFilters()) {
      ValueEstimate keys = inputs.findKeys(filter.keySourceId());
      if (keys != null && estimator.isRangeFilter(filter)) {
        state.keyFractions.merge(filter.operand(), RANGE_KEY_SELECTIVITY, Math::min);
      } else if (keys != null) {
        seconds += WorkFormulas.estimateInputSeconds(keys.distinctCount(), 1);
        applyKeys(state, filter.operand(), keys);
      }
    }
    for (BlockModel.Equality equality : model.listEqualities(index)) {
      if (equality.otherIndex() < 0) {
        applyKeys(state, equality.operand(), ValueEstimate.of(outerRowCount, 0));
      }
    }
    for (double fraction : state.keyFractions.values()) {
      state.keySelectivity *= fraction;
    }
    for (CompositeKey composite : inputs.listCompositeKeys(state.entry.keyFilters())) {
      applyCompositeKey(state, composite);
    }
    return state;
  }

  /** Takes each key to match about one row, unless the single keys already pass fewer. */
  private void applyCompositeKey(EntryState state, CompositeKey composite) {
    TableModel table = state.entry.table();
    if (table != null) {
      double keyCount = composite.step().rows().rowCount();
      double oneRowEach = keyCount / table.rowCount / table.partitionFactor;
      double selectivity =
          Math.min(
              state.keySelectivity,
              Math.max(oneRowEach, state.keySelectivity * composite.fraction()));
      seconds +=
          WorkFormulas.estimateInputSeconds(keyCount, composite.filters().size())
              + WorkFormulas.estimateJoinSeconds(keyCount, keyCount, 0);
      state.keySelectivity = selectivity;
      for (KeyFilter filter : composite.filters()) {
        double lookupSeconds =
            table.estimateCompositeLookupSeconds(
                filter.operand(), composite, keyCount, table.rowCount * selectivity);
        if (lookupSeconds < state.accessSeconds) {
          state.accessSeconds = lookupSeconds;
          state.reads =
              table.estimateLookupReads(
                  filter.operand(),
                  keyCount,
                  table.rowCount * selectivity,
                  inputs.hasAdjacentKeys());
        }
      }
    }
  }

  /** Several key sets on one operand are usually nested, so the smallest decides. */
  private void applyKeys(EntryState state, Expression operand, ValueEstimate keys) {
    TableModel table = state.entry.table();
    if (table != null && table.isCorrelatedWithSkew(operand)) {
      return;
    }
    double domainSize =
        Math.max(keys.domainSize(), estimateUnreducedValues(state, operand).domainSize());
    double fraction = Math.min(1, keys.distinctCount() / domainSize);
    state.keyFractions.merge(operand, fraction, Math::min);
    if (table != null) {
      double lookupSeconds =
          table.estimateLookupSeconds(operand, keys.distinctCount(), table.rowCount * fraction);
      if (lookupSeconds < state.accessSeconds) {
        state.accessSeconds = lookupSeconds;
        state.reads =
            table.estimateLookupReads(
                operand, keys.distinctCount(), table.rowCount * fraction, inputs.hasAdjacentKeys());
      }
    }
  }

  private void joinNextEntry(boolean isFirst) {
    int bestIndex = -1;
    double bestScore = Double.POSITIVE_INFINITY;
    double bestRowCount = 0;
    double bestSeconds = 0;
    for (int i = 0; i < states.length; i++) {
      EntryState state = states[i];
      boolean isInner = state.entry.definition().isInner();
      if (state.isJoined || (isFirst && !isInner)) {
        continue;
      }
      double entryRowCount = state.getRowCount();
      double joinedRowCount = rowCount * entryRowCount * (isFirst ? 1 : estimateJoinSelectivity(i));
      double joinSeconds =
          isFirst
              ? state.accessSeconds
              : Math.min(
                  state.accessSeconds
                      + WorkFormulas.estimateJoinSeconds(rowCount, entryRowCount, joinedRowCount),
                  estimateIndexJoinSeconds(i));
      double score =
          joinSeconds
              + WorkFormulas.estimateJoinSeconds(joinedRowCount, joinedRowCount, 0)
              + (isInner ? 0 : 1e6);
      if (bestIndex < 0 || score < bestScore) {
        bestIndex = i;
        bestScore = score;
        bestRowCount = isInner ? joinedRowCount : Math.max(joinedRowCount, rowCount);
        bestSeconds = joinSeconds;
      }
    }
    recordReads(
        bestIndex, !isFirst && bestSeconds == estimateIndexJoinSeconds(bestIndex), bestRowCount);
    states[bestIndex].isJoined = true;
    rowCount = Math.clamp(bestRowCount, 0.5, 1e15);
    seconds += bestSeconds;
  }

  private void recordReads(int index, boolean isIndexJoin, double joinedRowCount) {
    TableModel table = states[index].entry.table();
    PageReads reads = states[index].reads;
    if (table != null && reads != null) {
      inputs
          .pageReads()
          .add(
              isIndexJoin
                  ? table.estimateLookupReads(
                      model.listEqualities(index).getFirst().operand(),
                      rowCount,
                      Math.max(rowCount, joinedRowCount),
                      inputs.hasAdjacentKeys())
                  : reads);
    }
  }

  /** The columns of a composite key are correlated, so together they have at most a side's rows. */
  private double estimateJoinSelectivity(int index) {
    double combinedCount = 1;
    double largestCount = 1;
    double maxRowCount = states[index].getRowCount();
    for (BlockModel.Equality equality : model.listEqualities(index)) {
      if (equality.otherIndex() >= 0 && states[equality.otherIndex()].isJoined) {
        EntryState other = states[equality.otherIndex()];
        double count =
            Math.max(
                countJoinValues(states[index], equality.operand(), other),
                countJoinValues(other, equality.otherOperand(), states[index]));
        combinedCount *= count;
        largestCount = Math.max(largestCount, count);
        maxRowCount = Math.max(maxRowCount, other.getRowCount());
      }
    }
    return 1 / Math.max(largestCount, Math.min(combinedCount, maxRowCount));
  }

  /** A partition that joins a whole fragment has only its share of the matching values. */
  private static double countJoinValues(EntryState state, Expression operand, EntryState other) {
    ValueEstimate values = estimateEntryValues(state, operand);
    TableModel table = state.entry.table();
    if (table == null) {
      return values.distinctCount();
    }
    // Without run-time keys, the filters of the two sides are independent.
    if (!state.keyFractions.containsKey(operand)) {
      return other.entry.table() == null
          ? values.maxDistinctCount()
          : Math.max(values.distinctCount(), values.maxDistinctCount() / table.partitionFactor);
    }
    return other.entry.table() == null
        ? Math.min(values.maxDistinctCount(), values.distinctCount() * table.partitionFactor)
        : values.distinctCount();
  }

  private double estimateIndexJoinSeconds(int index) {
    TableModel table = states[index].entry.table();
    double best = Double.POSITIVE_INFINITY;
    for (BlockModel.Equality equality : model.listEqualities(index)) {
      if (table != null && equality.otherIndex() >= 0 && states[equality.otherIndex()].isJoined) {
        double rowsPerKey =
            Math.max(
                1,
                table.rowCount
                    * table.partitionFactor
                    / table.estimateValues(equality.operand()).domainSize());
        best =
            Math.min(
                best,
                table.estimateLookupSeconds(equality.operand(), rowCount, rowCount * rowsPerKey));
      }
    }
    return best;
  }

  private void applyOutputClauses(Select select) {
    Grouping grouping = select.grouping();
    if (grouping != null) {
      groupRows(grouping.keys(), model.aggregateCount);
      if (!grouping.keys().isEmpty() && !grouping.having().isEmpty()) {
        rowCount = Math.max(1, rowCount * HAVING_SELECTIVITY);
      }
    }
    if (model.hasWindow) {
      seconds += WorkFormulas.estimateSortSeconds(rowCount, rowCount);
    }
    if (select.distinctOn() != null) {
      groupRows(select.distinctOn().isEmpty() ? select.targets() : select.distinctOn(), 0);
    }
    double keptRowCount =
        select.limit() == null
            ? rowCount
            : Math.min(
                rowCount, (double) Blocks.readCount(select.limit().count()).orElse(Long.MAX_VALUE));
    if (!select.orderBy().isEmpty()) {
      seconds += WorkFormulas.estimateSortSeconds(rowCount, keptRowCount);
    }
    rowCount = Math.max(0.5, keptRowCount);
  }

  /** The keys of one entry cannot form more groups than it has rows. */
  private void groupRows(List<Expression> keys, int aggregateCount) {
    double[] countsByEntry = new double[states.length + 1];
    Arrays.fill(countsByEntry, 1);
    double keyWidthBytes = 0;
    for (Expression key : keys) {
      ValueEstimate values = estimateJoinedValues(key);
      countsByEntry[model.findEntryIndex(key) + 1] *= values.distinctCount();
      keyWidthBytes += values.widthBytes();
    }
    double combinationCount = countsByEntry[0];
    for (int i = 0; i < states.length; i++) {
      combinationCount *=
          Math.min(
              countsByEntry[i + 1],
              Math.max(1, states[i].getRowCount()) * (states.length == 1 ? 4 : 1));
    }
    double groupCount = Math.max(1, combinationCount * -Math.expm1(-rowCount / combinationCount));
    if (keys.size() == 1 || combinationCount >= 0.9 * rowCount) {
      groupCount = Math.max(groupCount, Math.min(combinationCount, rowCount));
    }
    seconds +=
        WorkFormulas.estimateAggregateSeconds(rowCount, groupCount, aggregateCount)
            + WorkFormulas.estimateGroupSpillSeconds(rowCount, groupCount, keyWidthBytes);
    rowCount = groupCount;
  }

  /** Assumes that the joins and filters have removed a random part of the entry's rows. */
  private ValueEstimate estimateJoinedValues(Expression expression) {
    if (expression instanceof Constant) {
      return ValueEstimate.of(1, 4);
    }
    int index = model.findEntryIndex(expression);
    if (index < 0 || (expression instanceof Call call && estimator.isAggregate(call))) {
      return ValueEstimate.UNKNOWN;
    }
    EntryState state = states[index];
    return estimateEntryValues(state, expression)
        .sampleRows(state.getRowCount(), filteredRowCount / state.getRowCount());
  }

  private static ValueEstimate estimateEntryValues(EntryState state, Expression expression) {
    ValueEstimate values = estimateUnreducedValues(state, expression);
    double ownFraction =
        state.keyFractions.isEmpty() ? 1 : state.keyFractions.getOrDefault(expression, 1.0);
    double rowCount = state.unfilteredRowCount * state.entry.selectivity() * ownFraction;
    return (ownFraction < 1 ? values.restrictValues(ownFraction) : values)
        .sampleRows(rowCount, state.keySelectivity / ownFraction);
  }

  private static ValueEstimate estimateUnreducedValues(EntryState state, Expression expression) {
    TableModel table = state.entry.table();
    if (table != null) {
      return table.estimateValues(expression);
    }

    int index =
        TableModel.findDistinguishingOperand(expression) instanceof Column column
            ? state.entry.definition().columnNames().indexOf(column.name())
            : -1;
    return index < 0 || index >= state.columns.size()
        ? ValueEstimate.UNKNOWN
        : state.columns.get(index).sampleRows(state.unfilteredRowCount, state.entry.selectivity());
  }
}
