package io.crosswind.server.cluster.view;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The saved views in the order of their creation. Each change raises {@code version}.
 *
 * @param transactionId the ID of the latest change, or 0 if 0.2.0 made it
 */
public record ViewTable(long version, List<SavedView> views, long transactionId) {
  public static final ViewTable EMPTY = new ViewTable(0, List.of(), 0);

  private static final int MAX_VIEW_COUNT = 1_000;
  private static final int MAX_SQL_LENGTH = 64 << 10;
  private static final int MAX_TOTAL_SQL_LENGTH = 8 << 20;

  public @Nullable SavedView findView(String name) {
    return views.stream().filter(view -> view.name().equals(name)).findFirst().orElse(null);
  }

  /** Returns the next version, in which the view {@code name} is {@code replacement}. */
  public ViewTable replaceView(String name, @Nullable SavedView replacement) {
    Map<String, SavedView> viewsByName = indexViews();
    viewsByName.compute(name, (_, _) -> replacement);
    return new ViewTable(version + 1, List.copyOf(viewsByName.values()), 0);
  }

  public ViewSnapshot toSnapshot() {
    return new ViewSnapshot(transactionId == 0 ? version : transactionId, views);
  }

  /** Returns the next version, or nothing if {@code transaction} conflicts with this one. */
  public Optional<ViewTable> applyTransaction(ViewTransaction transaction) {
    Map<String, SavedView> viewsByName = indexViews();
    for (Map.Entry<String, Long> expected : transaction.expectedVersions().entrySet()) {
      SavedView view = viewsByName.get(expected.getKey());
      if (expected.getValue() != (view == null ? SavedView.ABSENT_VERSION : view.version())) {
        return Optional.empty();
      }
    }
    transaction.droppedNames().forEach(viewsByName::remove);
    transaction.savedViews().forEach(view -> viewsByName.put(view.name(), view));
    MutableGraph<String> dependencies = GraphBuilder.directed().allowsSelfLoops(true).build();
    for (SavedView view : viewsByName.values()) {
      view.inputNames().forEach(input -> dependencies.putEdge(view.name(), input));
    }
    // Only the transaction's own views may read a view that it has dropped and created again.
    boolean isInputDropped =
        viewsByName.values().stream()
            .anyMatch(view ->
                view.inputNames().stream()
                    .filter(transaction.droppedNames()::contains)
                    .anyMatch(input ->
                        view.version() != transaction.id() || !viewsByName.containsKey(input)));
    // The session has counted too, so only a concurrent transaction can cause this.
    boolean exceedsOwnerLimit =
        transaction.savedViews().stream()
            .anyMatch(added ->
                findView(added.name()) == null
                    && viewsByName.values().stream()
                            .filter(view -> view.owner().equals(added.owner()))
                            .count()
                        > SavedView.MAX_COUNT_PER_OWNER);
    return isInputDropped || exceedsOwnerLimit || Graphs.hasCycle(dependencies)
        ? Optional.empty()
        : Optional.of(
            new ViewTable(version + 1, List.copyOf(viewsByName.values()), transaction.id()));
  }

  public boolean isWithinLimits() {
    return views.size() <= MAX_VIEW_COUNT
        && views.stream().allMatch(view -> view.sql().length() <= MAX_SQL_LENGTH)
        && views.stream().mapToLong(SavedView::countCharacters).sum() <= MAX_TOTAL_SQL_LENGTH;
  }

  public static QueryException createLimitError() {
    return new QueryException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "saved views are limited to %d views of %d characters each, and %d characters in all"
            .formatted(MAX_VIEW_COUNT, MAX_SQL_LENGTH, MAX_TOTAL_SQL_LENGTH));
  }

  private Map<String, SavedView> indexViews() {
    Map<String, SavedView> viewsByName = new LinkedHashMap<>();
    views.forEach(view -> viewsByName.put(view.name(), view));
    return viewsByName;
  }
}
