package io.crosswind.server.admission;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.plan.Plan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The demands of the last plans of each query shape, which stand in for a plan. Thread-safe. */
final class ShapeDemands {
  /** Constants and placement vary, so fewer plans do not justify a refusal. */
  static final int PLAN_COUNT = 4;

  /** After this time without a plan, one query of the shape is planned whatever the load. */
  private static final Duration MAX_PLAN_AGE = Duration.ofSeconds(3);

  /** A demand holds the rates and link queues of its planning, so an older history is dropped. */
  private static final Duration MAX_HISTORY_AGE = Duration.ofSeconds(10);

  private static final int MAX_DEMAND_COUNT = 50_000;

  /** {@code demands} is empty if the shape does not determine the sources. */
  private record History(List<QueryDemand> demands, long planNanos) {}

  private final LongSupplier nanoClock;
  private final Map<Long, History> histories;

  /** For each shape that lacks plans, the end of the next one. */
  private final Map<Long, CompletableFuture<Boolean>> samples = new ConcurrentHashMap<>();

  ShapeDemands(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    histories =
        Caffeine.newBuilder()
            .ticker(nanoClock::getAsLong)
            .expireAfterWrite(MAX_HISTORY_AGE)
            .maximumWeight(MAX_DEMAND_COUNT)
            .<Long, History>weigher((_, history) ->
                1 + history.demands().stream().mapToInt(each -> each.demands().size()).sum())
            .executor(Runnable::run)
            .build()
            .asMap();
  }

  void recordDemand(long shape, Plan plan, QueryDemand demand) {
    histories.compute(
        shape,
        (_, old) -> {
          List<QueryDemand> previous = old == null ? List.of() : old.demands();
          QueryDemand added =
              demand.discountMergedStatements(
                  plan, previous.isEmpty() ? List.of() : previous.getFirst().demands());
          return new History(
              Stream.concat(Stream.of(added), previous.stream()).limit(PLAN_COUNT).toList(),
              nanoClock.getAsLong());
        });
    finishSample(shape);
  }

  /** Records that a plan of {@code shape} says nothing about the next one. */
  void clearDemands(long shape) {
    histories.put(shape, new History(List.of(), nanoClock.getAsLong()));
    finishSample(shape);
  }

  List<QueryDemand> listDemands(long shape) {
    History history = histories.get(shape);
    return history == null ? List.of() : history.demands();
  }

  /** Returns the recent demands, newest first, or nothing if this query should be planned. */
  List<QueryDemand> takeDemands(long shape) {
    History history = histories.get(shape);
    if (history == null) {
      return List.of();
    }
    long nowNanos = nanoClock.getAsLong();
    return nowNanos - history.planNanos() > MAX_PLAN_AGE.toNanos()
            && histories.replace(shape, history, new History(history.demands(), nowNanos))
        ? List.of()
        : history.demands();
  }

  /**
   * If the shape needs more plans, returns the end of the one that is being made. Without one, the
   * result is {@code ownPlan}, and the caller must {@link #finishSample}.
   */
  Optional<CompletableFuture<Boolean>> joinSample(long shape, CompletableFuture<Boolean> ownPlan) {
    History history = histories.get(shape);
    return history != null
            && (history.demands().isEmpty() || history.demands().size() == PLAN_COUNT)
        ? Optional.empty()
        : Optional.of(samples.computeIfAbsent(shape, _ -> ownPlan));
  }

  void finishSample(long shape) {
    Optional.ofNullable(samples.remove(shape)).ifPresent(plan -> plan.complete(true));
  }
}
