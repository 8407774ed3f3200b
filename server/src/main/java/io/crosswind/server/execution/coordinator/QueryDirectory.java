package io.crosswind.server.execution.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.cluster.querylog.SavedQuery;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.query.QueryReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds and cancels the queries of any node. A final state is always read from the log, so that a
 * client never sees one that a takeover could replace.
 */
public final class QueryDirectory {
  private static final Duration OWNER_TIMEOUT = Duration.ofSeconds(1);
  private static final long MAX_OWNER_WAIT_MILLIS = 1_000;
  private static final long LOG_POLL_MILLIS = 50;

  /** Asks a query's owner for its progress, after waiting up to {@code waitMillis} for its end. */
  record ProgressRequest(String id, long waitMillis) {}

  /** {@code report} is null unless the query is running on the node that answers. */
  record ProgressResponse(@Nullable QueryReport report) {}

  record CancelRequest(String id) {}

  private final CoordinatorServices services;
  private final Map<String, QueryAttempt> attempts = new ConcurrentHashMap<>();

  public QueryDirectory(CoordinatorServices services) {
    this.services = services;
    services
        .exchange()
        .registerCallHandler(ProgressRequest.class, (_, request) -> getLocalProgress(request));
    services
        .exchange()
        .registerCallHandler(CancelRequest.class, (_, request) -> cancelLocally(request.id()));
  }

  /** Lists {@code attempt} until its final report is published. */
  void addAttempt(QueryAttempt attempt) {
    String id = attempt.getSavedReport().id();
    attempts.put(id, attempt);
    var _ = attempt.getPublication().thenRun(() -> attempts.remove(id, attempt));
  }

  List<QueryAttempt> listAttempts() {
    return List.copyOf(attempts.values());
  }

  boolean isEmpty() {
    return attempts.isEmpty();
  }

  Optional<QueryReport> findReport(String id, long waitMillis, Predicate<String> isUserVisible) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
    // A short query of this node then needs no call to the leader.
    QueryAttempt local = attempts.get(id);
    if (local != null && isUserVisible.test(local.getSavedReport().formatOwnerKey())) {
      awaitPublication(local, Math.min(waitMillis, MAX_OWNER_WAIT_MILLIS));
    }
    boolean hasOwnerAnswered = true;
    while (true) {
      Optional<QueryReport> saved =
          services
              .queryLog()
              .findQuery(id)
              .map(SavedQuery::report)
              .filter(report -> isUserVisible.test(report.formatOwnerKey()));
      long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
      if (saved.isEmpty()
          || saved.get().state().isFinal()
          || (!hasOwnerAnswered && remainingMillis <= 0)) {
        return saved;
      }
      if (!hasOwnerAnswered) {
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(Math.min(LOG_POLL_MILLIS, remainingMillis)));
      }
      long ownerWaitMillis = Math.clamp(remainingMillis, 0, MAX_OWNER_WAIT_MILLIS);
      Optional<QueryReport> progress =
          callOwner(
                  saved.get(),
                  new ProgressRequest(id, ownerWaitMillis),
                  ProgressResponse.class,
                  ownerWaitMillis)
              .map(ProgressResponse::report);
      if (progress.isPresent() && remainingMillis <= MAX_OWNER_WAIT_MILLIS) {
        return progress;
      }
      hasOwnerAnswered = progress.isPresent();
    }
  }

  List<QueryReport> listReports(@Nullable String user, int maxCount) {
    return services.queryLog().listRecentReports(user, maxCount);
  }

  /** The owner publishes the cancellation with its stages; if it cannot, this node does. */
  void cancelQuery(String id) {
    for (Optional<SavedQuery> saved = services.queryLog().findQuery(id);
        saved.isPresent() && !saved.get().report().state().isFinal();
        saved = services.queryLog().findQuery(id)) {
      QueryReport report = saved.get().report();
      if (callOwner(report, new CancelRequest(id), Boolean.class, MAX_OWNER_WAIT_MILLIS)
          .orElse(false)) {
        // The log has rejected the owner's cancellation if a handover or takeover came first.
        continue;
      }
      CompletableFuture<Boolean> isCancelled =
          services
              .queryLog()
              .finishQuery(createFailedReport(report, QueryAttempt.CANCELLED), List.of());
      Boolean result = isCancelled.copy().completeOnTimeout(null, 5, TimeUnit.SECONDS).join();
      if (result == null) {
        throw new QueryException(
            QueryError.ofRefusal(
                SqlState.CANNOT_CONNECT_NOW,
                "the cancellation cannot be saved without a quorum",
                1_000));
      }
      if (result) {
        // The owner has not answered, so workers may be keeping its stages for a takeover.
        new StageOffers(id, report.attempt() + 1, services).rejectUnusedOffers(List.of());
        // A takeover may have started its attempt during the commit.
        var _ =
            services
                .exchange()
                .call(report.node(), new CancelRequest(id), Boolean.class, OWNER_TIMEOUT);
        return;
      }
    }
  }

  /** Returns the final report of a query that this node did not execute. */
  static QueryReport createFailedReport(QueryReport saved, QueryError error) {
    return new QueryReport(
        saved.id(),
        saved.user(),
        saved.sql(),
        saved.submittedEpochMs(),
        QueryAttempt.getFailureState(error),
        saved.node(),
        saved.attempt(),
        saved.estimatedMs(),
        saved.estimatedP90Ms(),
        Math.max(0, System.currentTimeMillis() - saved.submittedEpochMs()),
        0,
        error,
        List.of(),
        List.of(),
        List.of(),
        0,
        saved.skippedSources(),
        null,
        saved.access());
  }

  private <R> Optional<R> callOwner(
      QueryReport report, Object request, Class<R> responseType, long waitMillis) {
    if (!services.membership().isAlive(report.node())) {
      return Optional.empty();
    }
    return services
        .exchange()
        .call(report.node(), request, responseType, OWNER_TIMEOUT.plusMillis(waitMillis))
        .handle((response, _) -> Optional.ofNullable(response))
        .join();
  }

  private ProgressResponse getLocalProgress(ProgressRequest request) {
    QueryAttempt attempt = attempts.get(request.id());
    if (attempt == null || awaitPublication(attempt, request.waitMillis())) {
      return new ProgressResponse(null);
    }
    QueryReport report = attempt.getReport();
    if (report.state().isFinal()) {
      awaitPublication(attempt, OWNER_TIMEOUT.toMillis() / 2);
      return new ProgressResponse(null);
    }
    return new ProgressResponse(report);
  }

  private boolean cancelLocally(String id) {
    QueryAttempt attempt = attempts.get(id);
    if (attempt == null) {
      return false;
    }
    attempt.fail(QueryAttempt.CANCELLED);
    return awaitPublication(attempt, MAX_OWNER_WAIT_MILLIS);
  }

  private static boolean awaitPublication(QueryAttempt attempt, long waitMillis) {
    return waitMillis <= 0
        ? attempt.getPublication().isDone()
        : Timeouts.completeOnTimeout(
                attempt.getPublication().thenApply(_ -> true), false, Duration.ofMillis(waitMillis))
            .join();
  }
}
