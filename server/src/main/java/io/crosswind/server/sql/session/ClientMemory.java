package io.crosswind.server.sql.session;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.HashMap;
import java.util.Map;

/**
 * The heap for clients' messages, statements and temporary tables. A user may hold half of what the
 * other users leave free, so that some always remains for the next one. Thread-safe.
 */
final class ClientMemory {
  private static final long RETRY_MILLIS = 1000;

  private final long maxByteCount;
  private final Map<String, Long> byteCountsByUser = new HashMap<>();
  private long usedByteCount;

  ClientMemory(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Adds {@code change}, which may be negative. Throws SQLSTATE 53200 if it does not fit. */
  synchronized void addBytes(String user, long change) {
    long userByteCount = byteCountsByUser.getOrDefault(user, 0L);
    long shareByteCount = (maxByteCount - usedByteCount + userByteCount) / 2;
    if (change > 0 && userByteCount + change > shareByteCount) {
      throw new QueryException(
          QueryError.ofRefusal(
              SqlState.OUT_OF_MEMORY,
              "no memory: the requests, prepared statements and temporary tables of user \"%s\" are limited to %d bytes on this node now"
                  .formatted(user, shareByteCount),
              RETRY_MILLIS));
    }
    usedByteCount += change;
    byteCountsByUser.compute(
        user, (_, _) -> userByteCount + change == 0 ? null : userByteCount + change);
  }

  synchronized long getUsedByteCount() {
    return usedByteCount;
  }
}
