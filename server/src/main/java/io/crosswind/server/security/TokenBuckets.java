package io.crosswind.server.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.function.LongSupplier;

/** A rate limit for each key. A use has a cost in time, of which a key may owe {@code burst}. */
final class TokenBuckets<K> {
  private static final int MAX_KEY_COUNT = 100_000;

  private final Cache<K, Long> refillNanos =
      CacheBuilder.newBuilder().maximumSize(MAX_KEY_COUNT).build();
  private final Duration burst;
  private final LongSupplier clock;

  TokenBuckets(Duration burst, LongSupplier clock) {
    this.burst = burst;
    this.clock = clock;
  }

  /** Returns how long {@code key} must wait before its next use; 0 if it need not. */
  long getWaitMillis(K key) {
    Long refill = refillNanos.getIfPresent(key);
    return refill == null
        ? 0
        : Math.max(0, Duration.ofNanos(refill - clock.getAsLong()).minus(burst).toMillis());
  }

  void addCost(K key, Duration cost) {
    long nowNanos = clock.getAsLong();
    refillNanos
        .asMap()
        .compute(
            key,
            (_, refill) ->
                nowNanos + (refill == null ? 0 : Math.max(0, refill - nowNanos)) + cost.toNanos());
  }
}
