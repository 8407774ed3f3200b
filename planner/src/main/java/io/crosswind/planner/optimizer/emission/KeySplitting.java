package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.optimizer.context.KeySource;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.Query.Select;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Finds the key filter of a source step whose keys the gateway may send in several statements.
 *
 * <p>The rows are unchanged, because the filter is a conjunct of the outermost WHERE and compares
 * by bytes, so each joined row passes in exactly one part, and so does each group if the column is
 * a grouping key. The work is about the same only if an index finds a small share of the table.
 */
final class KeySplitting {
  private static final double MAX_KEYS_PER_ROW = 0.3;

  private KeySplitting() {}

  static Optional<KeyFilter> findSplittableFilter(QueryContext context, Step step, String source) {
    if (step.keys().isEmpty()
        || !(step.getFragment().body() instanceof Select select)
        || select.limit() != null
        || !select.orderBy().isEmpty()
        || select.distinctOn() != null
        || !context.functions.isRowPreserving(
            Select.of(select.targets(), select.from(), select.where()))) {
      return Optional.empty();
    }
    // A view or a subquery could be underdetermined, and give each part different rows.
    Map<String, SourceTable> tables = new HashMap<>();
    for (FromEntry entry : Expressions.listEntries(select)) {
      if (!(entry.relation() instanceof FromEntry.Table table)
          || !select.from().contains(entry)
          || !context.getPartition(table.name(), source).isHeap()) {
        return Optional.empty();
      }
      tables.put(entry.alias(), context.getPartition(table.name(), source));
    }
    return select.where().stream()
        .filter(KeyFilter.class::isInstance)
        .map(KeyFilter.class::cast)
        .filter(filter ->
            step.keys().containsKey(filter.keySourceId())
                && filter.operand() instanceof Column column
                && comparesBytes(context, filter)
                && !readsKeyRange(context, step, filter)
                && (select.grouping() == null
                    || (!select.grouping().hasSets() && select.grouping().keys().contains(column)))
                && isIndexLookup(
                    Objects.requireNonNull(tables.get(column.relation())),
                    column,
                    getKeys(step, filter)))
        .max(Comparator.comparingDouble(filter -> getKeys(step, filter).getByteCount()));
  }

  static boolean comparesBytes(QueryContext context, KeyFilter filter) {
    KeySource keys = context.listKeySources().get(filter.keySourceId());
    ValueType type = context.types.getType(filter.operand());
    return keys.symbol().equals("=")
        && !keys.keepsNulls()
        && keys.type().equals(Types.getBaseName(type))
        && Types.hasCanonicalText(keys.type())
        && context.types.isDeterministic(type);
  }

  /** Each part would read the whole range again. */
  private static boolean readsKeyRange(QueryContext context, Step step, KeyFilter filter) {
    return ClusteredLookup.findLookup(context, step, filter)
        .filter(lookup -> getKeys(step, filter).getValues().distinctCount() >= lookup.minKeyCount())
        .isPresent();
  }

  private static boolean isIndexLookup(SourceTable table, Column column, Step.Keys keys) {
    return keys.getValues().distinctCount() < MAX_KEYS_PER_ROW * table.rowCount()
        && table.indexes().stream()
            .anyMatch(index -> index.columns().getFirst().equals(column.name()));
  }

  private static Step.Keys getKeys(Step step, KeyFilter filter) {
    return Objects.requireNonNull(step.keys().get(filter.keySourceId()));
  }
}
