package io.crosswind.server.query;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries and reports on those of every node. Methods block and throw QueryException: SQLSTATE
 * 53000 for overload and 57P03 for no quorum, both with {@code retryAfterMillis}.
 */
public interface QueryService {
  /** Plans, admits, starts and saves a query whose rows the caller reads. */
  RunningQuery startQuery(QueryRequest request, CancellationToken cancellation);

  /**
   * Plans, admits, starts and saves a query whose result is stored. If the user has already
   * submitted {@code idempotencyKey}, returns that query.
   */
  QueryReport submitQuery(QueryRequest request, @Nullable String idempotencyKey);

  /** Returns the lines of EXPLAIN, or of EXPLAIN ANALYZE after running the query. */
  List<String> explainQuery(
      QueryRequest request, ExplainOptions options, CancellationToken cancellation);

  /**
   * Returns a query's report, after waiting up to {@code waitMillis} for a final state. Returns
   * empty at once unless {@code isUserVisible} accepts the query's user.
   */
  Optional<QueryReport> findReport(String id, long waitMillis, Predicate<String> isUserVisible);

  /** Returns the query that {@code user} has submitted with {@code idempotencyKey}. */
  Optional<QueryReport> findSubmission(String user, String idempotencyKey);

  /** Returns a page of a succeeded query; empty if the result is lost, expired or was streamed. */
  Optional<ResultPage> readResultPage(String id, @Nullable String cursor);

  /** Returns the settings under which a query was submitted; empty if it has expired. */
  Optional<SessionSettings> findSettings(String id);

  /** Cancels a query unless its state is final. */
  void cancelQuery(String id);

  /** Blocks. Asks the source's gateways, and waits for the successor of one that has failed. */
  boolean isSourceReachable(String source);

  /** Returns why this node cannot accept queries now; empty if it can. */
  Optional<String> findUnavailabilityReason();

  /** Blocks. Asks the log's leader. */
  QueryAnnotations readAnnotations(String id);

  /** Blocks until the log has the change. */
  void shareQuery(String id, boolean isShared);
}
