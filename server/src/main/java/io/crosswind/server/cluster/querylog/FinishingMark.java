package io.crosswind.server.cluster.querylog;

/**
 * Whether an unfinished query's coordinator may complete a SQL client's answer before the log has
 * the outcome. A mark only advances in this order, so a delayed command cannot restore it. See
 * journal/cluster-finishing-record.md.
 */
public enum FinishingMark {
  ABSENT,
  /** Only the coordinator can record the outcome. If it fails first, the state is unknown. */
  SET,
  REVOKED
}
