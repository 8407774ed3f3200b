package io.crosswind.server.source;

/**
 * How far a server has written or replayed its transaction log.
 *
 * @param systemId equal on a primary and on all its physical replicas
 * @param timeline increases with each promotion; a lower bound on a server in recovery
 * @param collationVersions the versions of the C library and ICU. Plans assume the primary's.
 */
public record LogPosition(
    String systemId, long timeline, long offset, boolean isInRecovery, String collationVersions) {
  /**
   * Returns whether a replica at this position can be replaying the log of {@code primary}. On an
   * earlier timeline it may have passed the point at which the primary left that timeline.
   */
  boolean follows(LogPosition primary) {
    return isInRecovery
        && systemId.equals(primary.systemId)
        && timeline == primary.timeline
        && collationVersions.equals(primary.collationVersions);
  }

  /**
   * Returns whether a replica at this position has replayed only what {@code laterPrimary}, which
   * was read afterwards, has written. A primary that is itself a standby may be behind.
   */
  boolean isConfirmedBy(LogPosition laterPrimary) {
    return follows(laterPrimary) && (laterPrimary.isInRecovery || offset <= laterPrimary.offset);
  }
}
