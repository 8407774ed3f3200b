package io.crosswind.server.engine.runtime;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.ByteBudget;

/** One operator's part of its user's memory budget. Thread-safe. */
public final class MemoryReservation implements AutoCloseable {
  /** Always granted, so that an operator makes progress while others hold the whole budget. */
  private static final long FREE_BYTE_COUNT = 1 << 20;

  /** Keeps an operator's arrays within Java's limit on their length. */
  private static final long MAX_BYTE_COUNT = Integer.MAX_VALUE;

  /** State that cannot spill may exceed the budget, which state that can spill may have filled. */
  private static final double UNSPILLABLE_LIMIT_FACTOR = 1.25;

  private final ByteBudget budget;
  private final ForcedSpills forcedSpills;
  private long grantedByteCount;

  MemoryReservation(ByteBudget budget, ForcedSpills forcedSpills) {
    this.forcedSpills = forcedSpills;
    this.budget = budget;
  }

  /**
   * Adds {@code byteCount} to the reservation; false means that the operator must spill. It leaves
   * at least half its size to other operators.
   */
  public synchronized boolean tryGrow(long byteCount) {
    long total = grantedByteCount + byteCount;
    return (total <= FREE_BYTE_COUNT
            || total / 2 + byteCount <= budget.getMaxByteCount() - budget.getUsedByteCount())
        && !forcedSpills.refusesMemory()
        && tryReserve(byteCount, 1);
  }

  private boolean tryReserve(long byteCount, double limitFactor) {
    long total = grantedByteCount + byteCount;
    long missingByteCount = computeChargedBytes(total) - computeChargedBytes(grantedByteCount);
    if (total > MAX_BYTE_COUNT
        || (missingByteCount > 0 && !budget.tryReserve(missingByteCount, limitFactor))) {
      return false;
    }
    grantedByteCount = total;
    return true;
  }

  /** Like {@link #tryGrow}, for state that cannot spill. {@code purpose} names it in the error. */
  public synchronized void grow(long byteCount, String purpose) {
    if ((byteCount > 0 && forcedSpills.refusesUnspillableMemory())
        || !tryReserve(byteCount, UNSPILLABLE_LIMIT_FACTOR)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "%s needs %d MB of memory; the user's share of the node's memory_mb is %d MB, of which %d MB are in use"
              .formatted(
                  purpose,
                  (grantedByteCount + byteCount) >> 20,
                  budget.getMaxByteCount() >> 20,
                  budget.getUsedByteCount() >> 20));
    }
  }

  /** Releases everything. The reservation can grow again. */
  public synchronized void releaseAll() {
    if (grantedByteCount > FREE_BYTE_COUNT) {
      budget.release(computeChargedBytes(grantedByteCount));
    }
    grantedByteCount = 0;
  }

  @Override
  public void close() {
    releaseAll();
  }

  private static long computeChargedBytes(long byteCount) {
    return Math.max(0, byteCount - FREE_BYTE_COUNT);
  }
}
