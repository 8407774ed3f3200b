package io.crosswind.server.cluster;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The saved views in the order of their creation. Each change raises {@code version}. */
record ViewTable(long version, List<SavedView> views) {
  static final ViewTable EMPTY = new ViewTable(0, List.of());

  private static final int MAX_VIEW_COUNT = 1_000;
  private static final int MAX_SQL_LENGTH = 64 << 10;
  private static final int MAX_TOTAL_SQL_LENGTH = 8 << 20;

  @Nullable SavedView findView(String name) {
    return views.stream().filter(view -> view.name().equals(name)).findFirst().orElse(null);
  }

  /** Returns the next version, in which the view {@code name} is {@code replacement}. */
  ViewTable replaceView(String name, @Nullable SavedView replacement) {
    Map<String, SavedView> viewsByName = new LinkedHashMap<>();
    views.forEach(view -> viewsByName.put(view.name(), view));
    viewsByName.compute(name, (_, _) -> replacement);
    return new ViewTable(version + 1, List.copyOf(viewsByName.values()));
  }

  boolean isWithinLimits() {
    return views.size() <= MAX_VIEW_COUNT
        && views.stream().allMatch(view -> view.sql().length() <= MAX_SQL_LENGTH)
        && views.stream().mapToLong(view -> view.sql().length()).sum() <= MAX_TOTAL_SQL_LENGTH;
  }

  static QueryException createLimitError() {
    return new QueryException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "saved views are limited to %d views of %d characters each, and %d characters in all"
            .formatted(MAX_VIEW_COUNT, MAX_SQL_LENGTH, MAX_TOTAL_SQL_LENGTH));
  }
}
