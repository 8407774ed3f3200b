package io.crosswind.server.engine.runtime;

import io.crosswind.server.engine.key.Keys;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Makes a stage of any size take the paths of a large one, for differential tests: it refuses some
 * of the first memory requests, and lowers the sizes at which operators partition. Thread-safe.
 */
public final class ForcedSpills {
  public static final ForcedSpills NONE = new ForcedSpills(0);

  /** Each refusal can multiply an operator's partitions, so their number is bounded. */
  private static final int MAX_REFUSAL_COUNT = 24;

  private static final int MIN_THRESHOLD_SHIFT = 6;
  private static final int MAX_THRESHOLD_SHIFT = 12;

  private final int seed;
  private final AtomicInteger requestCount = new AtomicInteger();

  /** {@code seed} 0 forces nothing. */
  public ForcedSpills(int seed) {
    this.seed = seed;
  }

  /** Returns whether to refuse the stage's next request for memory. */
  boolean refusesMemory() {
    return seed != 0
        && requestCount.get() < MAX_REFUSAL_COUNT
        && drawValue(requestCount.incrementAndGet(), 4) != 0;
  }

  /** Returns whether the stage's own spools are on disk. */
  boolean spillsSpools() {
    return seed != 0 && drawValue(-1, 2) == 0;
  }

  /** Returns whether to refuse all memory for state that cannot spill. */
  boolean refusesUnspillableMemory() {
    return seed != 0 && drawValue(-2, 8) == 0;
  }

  long scaleThreshold(long threshold) {
    return seed == 0
        ? threshold
        : threshold
            >> (MIN_THRESHOLD_SHIFT + drawValue(-3, MAX_THRESHOLD_SHIFT - MIN_THRESHOLD_SHIFT + 1));
  }

  private int drawValue(int index, int bound) {
    return Keys.computePartition(Keys.mixBits(seed), index, bound);
  }
}
