package io.crosswind.server.admission;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The demands of the last plans of each query shape, which stand in for a plan. Thread-safe. */
final class ShapeDemands {
  /** Constants and placement vary, so one plan does not represent its shape. */
  private static final int PLAN_COUNT = 4;

  /** After this time without a plan, one query of the shape is planned whatever the load. */
  private static final Duration MAX_PLAN_AGE = Duration.ofSeconds(3);

  /** A demand holds the rates and link queues of its planning, so an older history is dropped. */
  private static final Duration MAX_HISTORY_AGE = Duration.ofSeconds(10);

  private static final int MAX_DEMAND_COUNT = 20_000;

  private record History(List<QueryDemand> demands, long planNanos) {}

  private final LongSupplier nanoClock;
  private final Map<Long, History> histories =
      Caffeine.newBuilder()
          .maximumWeight(MAX_DEMAND_COUNT)
          .<Long, History>weigher((_, history) ->
              1 + history.demands().stream().mapToInt(each -> each.demands().size()).sum())
          .executor(Runnable::run)
          .build()
          .asMap();

  ShapeDemands(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void recordDemand(long shape, QueryDemand demand) {
    if (demand.charges().isEmpty()) {
      removeShape(shape);
      return;
    }
    histories.merge(
        shape,
        new History(List.of(demand), nanoClock.getAsLong()),
        (old, added) ->
            new History(
                Stream.concat(Stream.of(demand), old.demands().stream()).limit(PLAN_COUNT).toList(),
                added.planNanos()));
  }

  void removeShape(long shape) {
    histories.remove(shape);
  }

  /** Returns the recent demands, newest first, or nothing if this query should be planned. */
  List<QueryDemand> takeDemands(long shape) {
    History history = histories.get(shape);
    long nowNanos = nanoClock.getAsLong();
    if (history != null && nowNanos - history.planNanos() > MAX_HISTORY_AGE.toNanos()) {
      histories.remove(shape, history);
      return List.of();
    }
    if (history == null || history.demands().size() < PLAN_COUNT) {
      return List.of();
    }
    return nowNanos - history.planNanos() > MAX_PLAN_AGE.toNanos()
            && histories.replace(shape, history, new History(history.demands(), nowNanos))
        ? List.of()
        : history.demands();
  }
}
