package io.crosswind.server.source;

/**
 * How far a server has written or replayed its transaction log.
 *
 * @param systemId equal on a primary and on all its physical replicas
 * @param timeline increases with each promotion; a lower bound on a server in recovery
 */
public record LogPosition(String systemId, long timeline, long offset, boolean isInRecovery) {
  /** Returns whether a replica at this position replays the log of {@code primary}. */
  boolean follows(LogPosition primary) {
    return isInRecovery
        && systemId.equals(primary.systemId)
        && (primary.isInRecovery || timeline <= primary.timeline);
  }
}
