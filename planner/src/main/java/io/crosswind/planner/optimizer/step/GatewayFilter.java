package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.optimizer.context.ByteEquality;
import io.crosswind.planner.optimizer.context.KeySource;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Key filters that the gateways apply to a fragment's output, instead of its sources. The scan then
 * does not wait for the keys, and no source has to parse or hold them.
 *
 * <p>The rows are unchanged, because each filter is a conjunct of the outermost WHERE whose operand
 * is an output column that compares by bytes, and a grouping key if the fragment groups. A Bloom
 * filter passes some more rows, which is harmless because a reduction is optional.
 *
 * @param columnsByKeySource the output column of each filter's operand. All keys are columns of one
 *     step and all operands are of one table, so they match together, as in {@link CompositeKey}.
 */
public record GatewayFilter(Map<Integer, Integer> columnsByKeySource, boolean isBloom) {
  /** The uncompressed text that takes as long on a link as one key's part of a Bloom filter. */
  private static final double BLOOM_TEXT_BYTES_PER_KEY = 7;

  /** Of one filter. A row is tested against the filter of each node that has keys. */
  private static final double BLOOM_FALSE_POSITIVE_RATE = 0.005;

  /** Returns the exact filter for the largest key set of {@code step} that a gateway can apply. */
  public static Optional<GatewayFilter> findFilter(QueryContext context, Step step) {
    if (!context.isEnabled(Rewrite.GATEWAY_FILTER)
        || !(step.getFragment().body() instanceof Select select)
        || select.limit() != null
        || select.distinctOn() != null
        || (select.grouping() != null && select.grouping().hasSets())
        || !context.functions.isRowPreserving(
            Select.of(select.targets(), select.from(), select.where()))) {
      return Optional.empty();
    }
    Map<List<Object>, Map<Integer, Integer>> columnsByPair = new LinkedHashMap<>();
    for (Expression conjunct : select.where()) {
      if (conjunct instanceof KeyFilter filter && step.keys().containsKey(filter.keySourceId())) {
        int column = findOutputColumn(context, step, select, filter);
        if (column >= 0) {
          columnsByPair
              .computeIfAbsent(
                  List.of(
                      step.getKeys(filter.keySourceId()).step().key(),
                      Expressions.findFreeAliases(filter)),
                  _ -> new LinkedHashMap<>())
              .putIfAbsent(filter.keySourceId(), column);
        }
      }
    }
    return columnsByPair.values().stream()
        .map(columns -> new GatewayFilter(columns, false))
        .max(Comparator.comparingDouble(filter -> filter.computeSentByteCount(step)));
  }

  /** Returns -1 if the gateway cannot apply {@code filter}. */
  private static int findOutputColumn(
      QueryContext context, Step step, Select select, KeyFilter filter) {
    KeySource definition = context.listKeySources().get(filter.keySourceId());
    Step.Keys keys = step.getKeys(filter.keySourceId());
    Expression operand = ByteEquality.removeLosslessCast(context.types, filter.operand());
    return definition.symbol().equals("=")
            && !definition.keepsNulls()
            && !step.isShipped(keys)
            && (select.grouping() == null || select.grouping().keys().contains(operand))
            && ByteEquality.hasByteEquality(
                context.types,
                context.types.getType(operand),
                keys.step().getFragment().types().get(keys.columnIndex()))
        ? select.targets().indexOf(operand)
        : -1;
  }

  public GatewayFilter asBloom() {
    return new GatewayFilter(columnsByKeySource, true);
  }

  public int getFirstKeySourceId() {
    return columnsByKeySource.keySet().iterator().next();
  }

  public List<Integer> listFilteredColumns() {
    return List.copyOf(columnsByKeySource.values());
  }

  /** Returns the keys in the order of {@link #listFilteredColumns}. */
  public List<Step.Keys> listKeys(Step step) {
    List<Step.Keys> keys = new ArrayList<>();
    columnsByKeySource.keySet().forEach(keySourceId -> keys.add(step.getKeys(keySourceId)));
    return keys;
  }

  public Step getKeyStep(Step step) {
    return step.getKeys(getFirstKeySourceId()).step();
  }

  public double countKeys(Step step) {
    double combinationCount = 1;
    for (Step.Keys keys : listKeys(step)) {
      combinationCount *= keys.getValues().distinctCount();
    }
    return Math.min(combinationCount, getKeyStep(step).rows().rowCount());
  }

  /** Returns the fraction of the rows without a key that pass. */
  public double computeFalsePositiveRate(Step step) {
    return isBloom
        ? BLOOM_FALSE_POSITIVE_RATE
            * (double)
                getKeyStep(step).locations().stream().map(Step.Location::node).distinct().count()
        : 0;
  }

  /** Returns what each gateway receives, as uncompressed text. */
  public double computeSentByteCount(Step step) {
    return countKeys(step)
        * (isBloom
            ? BLOOM_TEXT_BYTES_PER_KEY
            : listKeys(step).stream().mapToDouble(keys -> keys.getValues().widthBytes() + 1).sum());
  }
}
