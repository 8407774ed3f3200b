package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.optimizer.PlannerOptions;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.cluster.SavedQuery;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryRequest;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Finishes a query that the log has moved to this node from one that failed. */
final class QueryTakeover {
  /** A query that has been on this many failed nodes may be what makes them fail. */
  private static final int MAX_ATTEMPT = 5;

  /** Registers and starts an attempt. */
  interface AttemptStarter {
    QueryAttempt startAttempt(QueryReport savedReport, PlannedQuery query, Reservation reservation);
  }

  private final CoordinatorServices services;
  private final AttemptStarter attemptStarter;

  QueryTakeover(CoordinatorServices services, AttemptStarter attemptStarter) {
    this.services = services;
    this.attemptStarter = attemptStarter;
  }

  /** A stored query runs again on new snapshots. A streamed one has lost its client, and fails. */
  void takeOverQuery(SavedQuery saved) {
    QueryReport report = saved.report();
    try {
      if (!saved.isStored()) {
        throw new QueryException(
            SqlState.CONNECTION_FAILURE, "the node that held the client's connection failed");
      }
      if (report.attempt() > MAX_ATTEMPT) {
        throw new QueryException(
            SqlState.CONNECTION_FAILURE,
            "%d nodes failed while they coordinated the query".formatted(MAX_ATTEMPT));
      }
      long receivedNanos =
          System.nanoTime()
              - TimeUnit.MILLISECONDS.toNanos(
                  Math.max(0, System.currentTimeMillis() - report.submittedEpochMs()));
      PlannedQuery query =
          new RetryBudget(System::nanoTime)
              .retryPlanning(() -> {
                AnalyzedQuery analyzed =
                    services
                        .localDatabase()
                        .analyzeQuery(report.sql(), List.of(), saved.settings(), report.user());
                QueryRequest request =
                    new QueryRequest(
                        report.user(),
                        analyzed,
                        saved.parameterValues(),
                        saved.settings(),
                        PlannerOptions.DEFAULT,
                        0,
                        receivedNanos);
                return PlannedQuery.planQuery(
                    request, Instant.ofEpochMilli(report.submittedEpochMs()), services);
              });
      QueryAttempt attempt =
          attemptStarter.startAttempt(
              report, query, services.admission().reserveQuery(report.user(), query.plan()));
      StoredQuery.storeResult(
          attempt, CompletableFuture.completedFuture(saved), services.resultStore());
    } catch (RuntimeException failure) {
      var _ =
          services
              .queryLog()
              .finishQuery(
                  QueryDirectory.createFailedReport(report, QueryError.fromThrowable(failure)),
                  List.of());
    }
  }
}
