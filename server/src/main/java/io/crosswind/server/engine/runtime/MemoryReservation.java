package io.crosswind.server.engine.runtime;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.SpoolFactory;

/** One operator's part of its user's memory budget. Thread-safe. */
public final class MemoryReservation implements AutoCloseable {
  /** Counts as overhead, so that an operator makes progress while others hold the whole budget. */
  private static final long FREE_BYTE_COUNT = 1 << 20;

  /** Required state up to this size is smaller than a stage's buffers, and counts in no budget. */
  private static final long MAX_UNCOUNTED_BYTE_COUNT = 64 << 10;

  /** Keeps an operator's arrays within Java's limit on their length. */
  private static final long MAX_BYTE_COUNT = Integer.MAX_VALUE;

  /** State that cannot spill may exceed the budget, which state that can spill may have filled. */
  private static final double UNSPILLABLE_LIMIT_FACTOR = 1.25;

  /** Leaves the rest of the overhead budget to memory that operators cannot do without. */
  static final double OPTIONAL_LIMIT_FACTOR = 0.5;

  private final ByteBudget budget;
  private final ByteBudget overheadBudget;
  private final ForcedSpills forcedSpills;
  private long grantedByteCount;
  private long chargedByteCount;
  private long overheadByteCount;
  private long uncountedByteCount;

  public MemoryReservation(SpoolFactory budgets, String user, ForcedSpills forcedSpills) {
    budget = budgets.getOperatorBudget(user);
    overheadBudget = budgets.getOverheadBudget(user);
    this.forcedSpills = forcedSpills;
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
    if (!tryGrowOverhead(byteCount - missingByteCount)) {
      budget.release(missingByteCount);
      return false;
    }
    chargedByteCount += missingByteCount;
    grantedByteCount = total;
    return true;
  }

  /** Adds memory that the operator needs even to spill, or throws SQLSTATE 53200. */
  public synchronized void growOverhead(long byteCount) {
    if (!tryGrowOverhead(byteCount)) {
      throw createMemoryError(byteCount, "an operator that spills");
    }
  }

  private boolean tryGrowOverhead(long byteCount) {
    if (overheadBudget.tryReserve(byteCount)) {
      overheadByteCount += byteCount;
    } else if (budget.tryReserve(byteCount, UNSPILLABLE_LIMIT_FACTOR)) {
      chargedByteCount += byteCount;
    } else {
      return false;
    }
    return true;
  }

  /** Adds memory for state that can neither spill nor move to PostgreSQL, from either budget. */
  public synchronized void growRequired(long byteCount) {
    if (uncountedByteCount + byteCount <= MAX_UNCOUNTED_BYTE_COUNT) {
      uncountedByteCount += byteCount;
    } else if (!tryReserve(byteCount, 1)) {
      growOverhead(byteCount);
    }
  }

  /** Adds memory for a buffer that the operator can flush instead. */
  synchronized boolean tryGrowBuffer(long byteCount) {
    boolean isGranted = overheadBudget.tryReserve(byteCount, OPTIONAL_LIMIT_FACTOR);
    overheadByteCount += isGranted ? byteCount : 0;
    return isGranted;
  }

  /** Like {@link #tryGrow}, for state that cannot spill. {@code purpose} names it in the error. */
  public synchronized void grow(long byteCount, String purpose) {
    if ((byteCount > 0 && forcedSpills.refusesUnspillableMemory())
        || !tryReserve(byteCount, UNSPILLABLE_LIMIT_FACTOR)) {
      throw createMemoryError(byteCount, purpose);
    }
  }

  /** Releases everything. The reservation can grow again. */
  public synchronized void releaseAll() {
    budget.release(chargedByteCount);
    overheadBudget.release(overheadByteCount);
    grantedByteCount = 0;
    chargedByteCount = 0;
    overheadByteCount = 0;
    uncountedByteCount = 0;
  }

  @Override
  public void close() {
    releaseAll();
  }

  private static long computeChargedBytes(long byteCount) {
    return Math.max(0, byteCount - FREE_BYTE_COUNT);
  }

  private QueryException createMemoryError(long byteCount, String purpose) {
    return new QueryException(
        SqlState.OUT_OF_MEMORY,
        "%s needs %d MB of memory; the user's share of the node's memory_mb is %d MB, of which %d MB are in use"
            .formatted(
                purpose,
                (grantedByteCount + byteCount) >> 20,
                budget.getMaxByteCount() >> 20,
                budget.getUsedByteCount() >> 20));
  }
}
