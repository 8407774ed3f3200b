package io.crosswind.server.execution.worker;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.cluster.membership.Membership;

/** Tells a stage that its node's disk has failed from one that exceeds a limit on any node. */
final class DiskFailures {
  private DiskFailures() {}

  /**
   * Returns {@code error} as a transient one if this node has lost its disk and another can do the
   * work. Blocks for the check of the disk, which must precede the release of the stage's files: it
   * makes the node drain, so that the retry runs elsewhere.
   */
  static QueryError classifyError(QueryError error, Membership membership) {
    if (!error.sqlState().equals(SqlState.DISK_FULL)) {
      return error;
    }
    membership.checkDisk();
    return membership.hasDiskProblem()
            && membership.listNodes().stream()
                .anyMatch(
                    node -> membership.isAlive(node.id()) && !membership.isDraining(node.id()))
        ? error.withKind(QueryError.Kind.TRANSIENT)
        : error;
  }
}
