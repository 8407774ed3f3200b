package io.crosswind.server.concurrent;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.RateLimiter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Gives each caller the result of a round that starts after its call. Rounds may overlap, and start
 * at a bounded rate; all callers in the meantime share the next. Below that rate no caller waits.
 */
public final class PacedRounds<K, V> {
  private final RateLimiter rateLimiter;
  private final Function<Set<K>, Map<K, CompletableFuture<V>>> roundStarter;
  private Map<K, CompletableFuture<V>> nextResults = new HashMap<>();

  /** {@code roundStarter} returns one future for each key. */
  public PacedRounds(
      double maxRoundsPerSecond, Function<Set<K>, Map<K, CompletableFuture<V>>> roundStarter) {
    rateLimiter = RateLimiter.create(maxRoundsPerSecond);
    this.roundStarter = roundStarter;
  }

  public synchronized CompletableFuture<V> requestResult(K key) {
    if (nextResults.isEmpty()) {
      Thread.startVirtualThread(this::runRound);
    }
    return nextResults.computeIfAbsent(key, _ -> new CompletableFuture<>());
  }

  /** Applies from the round after the next. */
  public void setMaxRate(double maxRoundsPerSecond) {
    rateLimiter.setRate(maxRoundsPerSecond);
  }

  private void runRound() {
    rateLimiter.acquire();
    Map<K, CompletableFuture<V>> results = takeNextResults();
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

  private synchronized Map<K, CompletableFuture<V>> takeNextResults() {
    Map<K, CompletableFuture<V>> results = nextResults;
    nextResults = new HashMap<>();
    return results;
  }
}
