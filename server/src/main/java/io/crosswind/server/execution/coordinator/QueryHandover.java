package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.query.QueryReport;
import java.util.Set;

/** Moves a stored query to another node if it has failed because of this one. */
final class QueryHandover {
  /** A result that has filled this many disks is too large for the cluster. */
  private static final int MAX_ATTEMPT = 3;

  /** Connection, resource, operator-intervention, I/O and internal errors. */
  private static final Set<String> NODE_ERROR_CLASSES = Set.of("08", "53", "57", "58", "XX");

  private QueryHandover() {}

  /** Blocks. Returns whether the log has given the query to another attempt. */
  static boolean tryHandOver(QueryReport report, QueryError error, CoordinatorServices services) {
    boolean isCausedByNode =
        error.sqlState().equals(SqlState.DISK_FULL)
            || (services.membership().findDrainReason().isPresent()
                && NODE_ERROR_CLASSES.contains(error.sqlState().substring(0, 2)));
    return isCausedByNode
        && report.attempt() < MAX_ATTEMPT
        && services.queryLog().handOverQuery(report);
  }
}
