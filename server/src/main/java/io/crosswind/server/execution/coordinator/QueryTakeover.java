package io.crosswind.server.execution.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.cluster.querylog.SavedQuery;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.query.ClientQuery;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.RequestBuilder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finishes a query that the log has moved to this node from one that failed. */
final class QueryTakeover {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryTakeover.class);

  /** A query that has been on this many failed nodes may be what makes them fail. */
  static final int MAX_ATTEMPT = 5;

  private static final Duration CATALOG_TIMEOUT = Duration.ofMinutes(1);

  /** Registers and starts an attempt. */
  interface AttemptStarter {
    QueryAttempt startAttempt(
        QueryReport savedReport,
        PlannedQuery query,
        Reservation reservation,
        AdoptableStages adoptable);
  }

  private final CoordinatorServices services;
  private final RequestBuilder requestBuilder;
  private final AttemptStarter attemptStarter;

  QueryTakeover(
      CoordinatorServices services, RequestBuilder requestBuilder, AttemptStarter attemptStarter) {
    this.requestBuilder = requestBuilder;
    this.services = services;
    this.attemptStarter = attemptStarter;
  }

  /**
   * A stored query continues with the stages that other nodes still hold, and runs the rest again.
   * A streamed one has lost its client, and fails.
   */
  void takeOverQuery(SavedQuery saved) {
    QueryReport report = saved.report();
    if (!saved.isStored()) {
      failQuery(
          report,
          QueryError.of(
              SqlState.CONNECTION_FAILURE, "the node that held the client's connection failed"));
      return;
    }
    StageOffers offers = new StageOffers(report.id(), report.attempt(), services);
    try {
      if (report.attempt() > MAX_ATTEMPT) {
        throw new QueryException(
            SqlState.CONNECTION_FAILURE,
            "%d nodes failed while they coordinated the query".formatted(MAX_ATTEMPT));
      }
      Duration age = retryPlanning(() -> services.queryLog().measureAge(report));
      long receivedNanos = System.nanoTime() - age.toNanos();
      awaitCatalog(saved, receivedNanos);
      PlannedQuery newQuery = retryPlanning(() -> planQuery(saved, receivedNanos));
      AdoptableStages adoptable = offers.selectStages(newQuery.request().query());
      PlannedQuery query = planRemainder(newQuery, adoptable);
      offers.rejectUnusedOffers(query.plan().stages());
      LOGGER
          .atInfo()
          .addKeyValue("query_id", report.id())
          .log(
              "attempt {} adopts {} of {} surviving stages",
              report.attempt(),
              query.plan().stages().stream()
                  .map(Stage::id)
                  .filter(adoptable.runs()::containsKey)
                  .count(),
              adoptable.runs().size());
      QueryAttempt attempt =
          attemptStarter.startAttempt(
              report,
              query,
              services.admission().reserveQuery(report.user(), query.plan(), /* isStored= */ true),
              adoptable);
      StoredQuery.startDelivery(attempt, CompletableFuture.completedFuture(saved), services);
    } catch (RuntimeException | Error failure) {
      QueryError error = QueryError.fromThrowable(failure);
      if (!QueryHandover.tryHandOver(report, error, services)) {
        offers.rejectUnusedOffers(List.of());
        failQuery(report, error);
      }
    }
  }

  /** Names and column types may resolve differently before every source has been imported. */
  private void awaitCatalog(SavedQuery saved, long receivedNanos) {
    long startNanos = System.nanoTime();
    while (!services.catalogService().isLoaded()) {
      if (System.nanoTime() - startNanos >= CATALOG_TIMEOUT.toNanos()) {
        throw new QueryException(
            SqlState.CANNOT_CONNECT_NOW,
            "the node that took over the query has not imported the schemas of the sources within %d s"
                .formatted(CATALOG_TIMEOUT.toSeconds()));
      }
      checkTimeout(saved, receivedNanos);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
  }

  private void checkTimeout(SavedQuery saved, long receivedNanos) {
    if (Duration.ofNanos(System.nanoTime() - receivedNanos).toMillis()
        >= QueryAttempt.limitTimeoutMillis(saved.timeoutMillis(), services)) {
      throw new QueryException(QueryAttempt.TIMED_OUT);
    }
  }

  private <T> T retryPlanning(Supplier<T> planner) {
    return new RetryBudget(System::nanoTime, services.queryLog()::hasQuorum).retryPlanning(planner);
  }

  private PlannedQuery planQuery(SavedQuery saved, long receivedNanos) {
    checkTimeout(saved, receivedNanos);
    QueryReport report = saved.report();
    Instant submissionTime = Instant.ofEpochMilli(report.submittedEpochMs());
    QueryRequest request =
        requestBuilder.buildRequest(
            new ClientQuery(
                report.user(),
                report.sql(),
                List.of(),
                saved.parameterValues(),
                saved.settings(),
                Objects.requireNonNullElse(saved.options(), PlannerOptions.DEFAULT),
                saved.timeoutMillis(),
                report.skippedSources(),
                receivedNanos,
                Objects.requireNonNullElse(saved.context(), QueryContext.EMPTY)),
            submissionTime);
    return PlannedQuery.planQuery(request, submissionTime, services);
  }

  /** Searches again, with the adoptable stages costed at what is left of them. */
  private PlannedQuery planRemainder(PlannedQuery query, AdoptableStages adoptable) {
    if (adoptable.equals(AdoptableStages.NONE)) {
      return query;
    }
    ExecutionProgress progress = adoptable.toProgress();
    return retryPlanning(() ->
        PlanningGate.runSearch(
            query.request().origin(),
            services.config().get().limits(),
            new CancellationToken(),
            () -> {
              CostModel costModel = services.telemetry().getCostModel();
              Plan plan = query.planSpace().choosePlan(costModel, progress, query.random());
              return new PlannedQuery(
                  query.request(),
                  query.planSpace(),
                  query.random(),
                  plan,
                  costModel.predictPlan(plan, progress));
            }));
  }

  private void failQuery(QueryReport report, QueryError error) {
    var _ =
        services
            .queryLog()
            .finishQuery(QueryDirectory.createFailedReport(report, error), List.of());
  }
}
