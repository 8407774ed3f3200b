package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.request.ForcedMechanism;
import io.crosswind.server.query.QueryReport;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** Moves a stored query to another node if this one cannot finish it. */
final class QueryHandover {
  /** Connection, resource, operator-intervention, I/O and internal errors. */
  private static final Set<String> NODE_ERROR_CLASSES = Set.of("08", "53", "57", "58", "XX");

  private QueryHandover() {}

  /** Hands over every running stored query as soon as this node's disk fails. */
  static void watchDisk(QueryDirectory directory, CoordinatorServices services) {
    AtomicBoolean hadProblem = new AtomicBoolean();
    QueryError error = QueryError.of(SqlState.DISK_FULL, "the node cannot store results");
    services
        .membership()
        .addListener(() -> {
          boolean hasProblem = services.membership().hasDiskProblem();
          if (hadProblem.getAndSet(hasProblem) || !hasProblem) {
            return;
          }
          for (QueryAttempt attempt : directory.listAttempts()) {
            Thread.startVirtualThread(() -> {
              if (attempt.isStoredAndRunning()
                  && tryHandOver(attempt.getSavedReport(), error, services)) {
                attempt.abandon(error);
              }
            });
          }
        });
  }

  /** Blocks. Returns whether it has abandoned the attempt; see {@link ForcedMechanism#TAKEOVER}. */
  static boolean tryForcedHandover(QueryAttempt attempt, CoordinatorServices services) {
    QueryReport report = attempt.getSavedReport();
    boolean isHandedOver =
        report.attempt() == 1
            && attempt.getOptions().isForced(ForcedMechanism.TAKEOVER)
            && services.queryLog().handOverQuery(report);
    if (isHandedOver) {
      attempt.abandon(SupersessionMonitor.SUPERSEDED);
    }
    return isHandedOver;
  }

  /** Blocks. Returns whether the log has given the query to another attempt. */
  static boolean tryHandOver(QueryReport report, QueryError error, CoordinatorServices services) {
    if (NODE_ERROR_CLASSES.contains(error.sqlState().substring(0, 2))) {
      services.membership().checkDisk();
    }
    boolean isCausedByNode =
        error.sqlState().equals(SqlState.DISK_FULL)
            || ((services.membership().findDrainReason().isPresent()
                    || !services.catalogService().isLoaded())
                && NODE_ERROR_CLASSES.contains(error.sqlState().substring(0, 2)));
    return isCausedByNode
        && report.attempt() < QueryTakeover.MAX_ATTEMPT
        && services.queryLog().handOverQuery(report);
  }
}
