package io.crosswind.server.config;

/**
 * A mechanism that spreads a burst over the copies of a source, or reduces its work. All are on by
 * default; turning one off serves only to measure it. See
 * journal/admission-herding-and-overload.md.
 */
public enum LoadBalancingPolicy {
  /** Plans see each change of a backlog and this node's reservations, not a view up to 2 s old. */
  LIVE_BACKLOG,

  /** Servers within 10% of the best are all likely, and queued ones get shares by capacity. */
  RANDOM_TIES,

  /** The wait behind a queue follows from the rate at which its statements finish. */
  DRAIN_RATE,

  /** A query that is still queued moves to a copy that would start it sooner. */
  LATE_BINDING,

  /** Queries that were queued when a snapshot was exported all read it. */
  SHARED_SNAPSHOTS,
  /** Queued statements that scan one table for different keys share that scan. */
  MERGED_SCANS,

  /** Equal queries of one coordinator that arrive together share one execution. */
  SHARED_QUERIES
}
