package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.step.RowEstimate.ValueEstimate;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.sql.Expression.KeyFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a plan passes to a fragment: its inputs by fragment ID, and its keys by key source ID. */
public record StepInputs(
    QueryContext context,
    Map<Integer, Step> inputs,
    Map<Integer, Step.Keys> keys,
    List<PageReads> pageReads) {
  /** {@code pageReads} starts empty, and collects the access paths that the estimate chooses. */
  public StepInputs(QueryContext context, Map<Integer, Step> inputs, Map<Integer, Step.Keys> keys) {
    this(context, inputs, keys, new ArrayList<>());
  }

  RowEstimate getFragment(int fragmentId) {
    return Objects.requireNonNull(inputs.get(fragmentId)).rows();
  }

  /** Returns null if the plan omits the filters of this key source. */
  @Nullable ValueEstimate findKeys(int keySourceId) {
    Step.Keys found = keys.get(keySourceId);
    return found == null ? null : found.getValues();
  }

  List<CompositeKey> listCompositeKeys(List<KeyFilter> filters) {
    return CompositeKey.listCompositeKeys(context, filters, keys);
  }

  /** Returns whether keys come from a clustered range, such as a period. */
  boolean hasAdjacentKeys() {
    return keys.values().stream()
        .map(each -> each.step().vertex().largestTable())
        .anyMatch(table -> table != null && table.hasClusteredRange());
  }
}
