package io.crosswind.server.operator;

import io.crosswind.server.batch.ByteBudget;

/** One operator's part of the memory budget. */
final class MemoryReservation implements AutoCloseable {
  /** Always granted, so that an operator makes progress while others hold the whole budget. */
  private static final long FREE_BYTE_COUNT = 2 << 20;

  /** Keeps a hash table's arrays within Java's limit on their length. */
  private static final long MAX_BYTE_COUNT = 1 << 30;

  private final ByteBudget budget;
  private long reservedByteCount;

  MemoryReservation(ByteBudget budget) {
    this.budget = budget;
  }

  /** Grows the reservation to {@code totalByteCount}; false means that the operator must spill. */
  boolean tryGrowTo(long totalByteCount) {
    long missingByteCount = totalByteCount - FREE_BYTE_COUNT - reservedByteCount;
    if (missingByteCount <= 0) {
      return true;
    }
    if (totalByteCount > MAX_BYTE_COUNT || !budget.tryReserve(missingByteCount)) {
      return false;
    }
    reservedByteCount += missingByteCount;
    return true;
  }

  @Override
  public void close() {
    budget.release(reservedByteCount);
    reservedByteCount = 0;
  }
}
