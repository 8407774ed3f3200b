package io.crosswind.server.local.schema;

import io.crosswind.planner.error.QueryException;
import java.util.function.Supplier;

/** Repeats a transaction that PostgreSQL has aborted to resolve a deadlock. */
public final class DeadlockRetry {
  static final String DEADLOCK_DETECTED = "40P01";
  private static final int MAX_DEADLOCK_RETRY_COUNT = 10;

  private DeadlockRetry() {}

  /** An overlay locks views in another order than a statement that names several of them. */
  public static <T> T retryAfterDeadlock(Supplier<T> action) {
    for (int retryCount = 0; ; retryCount++) {
      try {
        return action.get();
      } catch (QueryException failure) {
        if (!failure.getError().sqlState().equals(DEADLOCK_DETECTED)
            || retryCount == MAX_DEADLOCK_RETRY_COUNT) {
          throw failure;
        }
      }
    }
  }
}
