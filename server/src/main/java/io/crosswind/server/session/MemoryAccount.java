package io.crosswind.server.session;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.ByteBudget;

/**
 * Counts the bytes that one client makes the node hold: its messages, statements and parameters.
 * Beyond a small allowance they come from a budget that all clients share. Thread-safe.
 */
public final class MemoryAccount implements AutoCloseable {
  /** Ordinary requests stay within it, so they never fail because of another client. */
  private static final long ALLOWANCE_BYTE_COUNT = 64 * 1024;

  private final ByteBudget budget;
  private long byteCount;
  private boolean isClosed;

  MemoryAccount(ByteBudget budget) {
    this.budget = budget;
  }

  /** Adds {@code change}, which may be negative. Throws SQLSTATE 53200 if it does not fit. */
  public synchronized void addBytes(long change) {
    if (isClosed) {
      return;
    }
    long chargeChange = getCharge(byteCount + change) - getCharge(byteCount);
    if (chargeChange <= 0) {
      budget.release(-chargeChange);
    } else if (!budget.tryReserve(chargeChange)) {
      throw new QueryException(
          QueryError.ofRefusal(
              SqlState.OUT_OF_MEMORY,
              "no memory for a request of %d bytes: large requests and prepared statements of all clients are limited to %d bytes on this node"
                  .formatted(change, budget.getMaxByteCount()),
              1000));
    }
    byteCount += change;
  }

  @Override
  public synchronized void close() {
    addBytes(-byteCount);
    isClosed = true;
  }

  private static long getCharge(long totalByteCount) {
    return Math.max(0, totalByteCount - ALLOWANCE_BYTE_COUNT);
  }
}
