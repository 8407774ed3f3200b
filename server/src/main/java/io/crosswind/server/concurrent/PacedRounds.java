package io.crosswind.server.concurrent;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * Gives each caller the result of a round that starts after its call. Rounds may overlap, and start
 * at a bounded rate; all callers in the meantime share the next. Below that rate no caller waits.
 */
public final class PacedRounds<K, V> {
  private static final Executor EXECUTOR = UrgentThreads.createExecutor("round-", 64);

  private final int maxBurstCount;
  private final Function<Set<K>, Map<K, CompletableFuture<V>>> roundStarter;

  /** No lock guards it: a round must not queue behind callers that wait for a carrier. */
  private final AtomicReference<Map<K, CompletableFuture<V>>> nextResults =
      new AtomicReference<>(Map.of());

  private volatile double intervalNanos;

  /** The rounds that may start without a wait as of {@code refillNanos}. */
  private double permitCount = 1;

  private long refillNanos = System.nanoTime();

  /** Lets a second's rounds start without a wait, after as long a pause. */
  public PacedRounds(
      double maxRoundsPerSecond, Function<Set<K>, Map<K, CompletableFuture<V>>> roundStarter) {
    this(maxRoundsPerSecond, 1 + (int) maxRoundsPerSecond, roundStarter);
  }

  /**
   * @param maxBurstCount how many rounds may start without a wait, after a pause
   * @param roundStarter returns one future for each key
   */
  public PacedRounds(
      double maxRoundsPerSecond,
      int maxBurstCount,
      Function<Set<K>, Map<K, CompletableFuture<V>>> roundStarter) {
    intervalNanos = 1e9 / maxRoundsPerSecond;
    this.maxBurstCount = maxBurstCount;
    this.roundStarter = roundStarter;
  }

  public CompletableFuture<V> requestResult(K key) {
    while (true) {
      Map<K, CompletableFuture<V>> results = requireNonNull(nextResults.get());
      CompletableFuture<V> result = results.get(key);
      if (result != null) {
        return result;
      }
      result = new CompletableFuture<>();
      var extendedResults = new HashMap<>(results);
      extendedResults.put(key, result);
      if (nextResults.compareAndSet(results, extendedResults)) {
        if (results.isEmpty()) {
          EXECUTOR.execute(this::runRound);
        }
        return result;
      }
    }
  }

  public void setMaxRate(double maxRoundsPerSecond) {
    intervalNanos = 1e9 / maxRoundsPerSecond;
  }

  /** One thread runs this at a time, because no round is due until its predecessor has started. */
  private void acquirePermit() {
    double interval = intervalNanos;
    long nowNanos = System.nanoTime();
    permitCount =
        Math.min(maxBurstCount, permitCount + (double) (nowNanos - refillNanos) / interval) - 1;
    refillNanos = nowNanos;
    if (permitCount < 0) {
      long waitNanos = (long) (-permitCount * interval);
      permitCount = 0;
      refillNanos += waitNanos;
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(waitNanos));
    }
  }

  private void runRound() {
    acquirePermit();
    Map<K, CompletableFuture<V>> results = requireNonNull(nextResults.getAndSet(Map.of()));
    try {
      Map<K, CompletableFuture<V>> outcomes = roundStarter.apply(results.keySet());
      results.forEach((key, result) -> {
        var _ =
            requireNonNull(outcomes.get(key))
                .handle((value, failure) ->
                    failure == null
                        ? result.complete(value)
                        : result.completeExceptionally(failure));
      });
    } catch (RuntimeException failure) {
      results.values().forEach(result -> result.completeExceptionally(failure));
    }
  }
}
