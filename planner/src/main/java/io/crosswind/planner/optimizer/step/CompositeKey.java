package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.optimizer.context.KeySource;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expressions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Key filters on one table whose keys are columns of one step, applied to whole rows of keys. A row
 * that can affect the result joins one row of that step, and so matches all its keys together.
 *
 * @param fraction how many of the combinations of the single keys occur in the step
 */
public record CompositeKey(
    List<KeyFilter> filters, Step step, List<Integer> columnIndexes, double fraction) {
  /**
   * Single arrays are cheaper to apply, so they serve if one is unique or few combinations are
   * false.
   */
  private static final double MAX_FRACTION = 0.1;

  /** Returns the composite keys among {@code conjuncts} that are better than their single keys. */
  public static List<CompositeKey> listCompositeKeys(
      QueryContext context, List<? extends Expression> conjuncts, Map<Integer, Step.Keys> keys) {
    if (keys.size() < 2) {
      return List.of();
    }
    Map<List<Object>, Map<Integer, KeyFilter>> filtersByPair = new LinkedHashMap<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof KeyFilter filter && keys.containsKey(filter.keySourceId())) {
        Step.Keys source = keys.get(filter.keySourceId());
        KeySource definition = context.listKeySources().get(filter.keySourceId());
        if (definition.symbol().equals("=") && !definition.keepsNulls()) {
          filtersByPair
              .computeIfAbsent(
                  List.of(source.step().key(), Expressions.findFreeAliases(filter)),
                  _ -> new LinkedHashMap<>())
              .putIfAbsent(source.columnIndex(), filter);
        }
      }
    }
    List<CompositeKey> composites = new ArrayList<>();
    for (Map<Integer, KeyFilter> filtersByColumn : filtersByPair.values()) {
      List<KeyFilter> filters = List.copyOf(filtersByColumn.values());
      Step step = Objects.requireNonNull(keys.get(filters.getFirst().keySourceId())).step();
      double fraction = step.rows().rowCount();
      boolean hasUniqueColumn = false;
      TableModel table = step.vertex().largestTable();
      for (int index : filtersByColumn.keySet()) {
        RowEstimate.ValueEstimate values = step.rows().columns().get(index);
        fraction /= values.distinctCount();
        hasUniqueColumn |=
            table != null && 2 * values.domainSize() > table.rowCount * table.partitionFactor;
      }
      if (filters.size() > 1
          && (context.isRandom()
              ? step.key() % 2 == 0
              : fraction < MAX_FRACTION && !hasUniqueColumn)) {
        composites.add(
            new CompositeKey(
                filters, step, List.copyOf(filtersByColumn.keySet()), Math.min(1, fraction)));
      }
    }
    return composites;
  }
}
