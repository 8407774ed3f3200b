package io.crosswind.server.scheduling;

import java.util.Map;

/**
 * What a server has reported about one read of adjacent pages.
 *
 * @param seconds the duration on the server's clock
 * @param after the sessions that were waiting during the read, and the counts at its end
 */
public record ReadSample(double seconds, Sessions before, Sessions after) {
  /**
   * The sessions of other clients at one instant.
   *
   * @param isWaiting whether one is seen to wait for I/O
   * @param hiddenTransactionCounts by process ID, the transactions that each busy session has
   *     started, if Crosswind's role may not see what it waits for; -1 if its transaction has just
   *     ended
   */
  public record Sessions(boolean isWaiting, Map<Long, Long> hiddenTransactionCounts) {
    public static final Sessions IDLE = new Sessions(false, Map.of());
  }
}
