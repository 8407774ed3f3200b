package io.crosswind.server.query;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.PinnedTable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
  List<String> explainQuery(QueryRequest request, boolean analyze, CancellationToken cancellation);

  /**
   * Returns a query's report, after waiting up to {@code waitMillis} for a final state. Returns
   * empty at once unless {@code isUserVisible} accepts the query's user.
   */
  Optional<QueryReport> findReport(String id, long waitMillis, Predicate<String> isUserVisible);

  /**
   * Returns the most recent queries of {@code user}, or of all users if it is null. They are newest
   * first, without their stages, and with long SQL truncated.
   */
  List<QueryReport> listReports(@Nullable String user, int maxCount);

  /** Returns the query that {@code user} has submitted with {@code idempotencyKey}. */
  Optional<QueryReport> findSubmission(String user, String idempotencyKey);

  /** Must be called before the node joins the cluster. */
  void setRequestBuilder(RequestBuilder builder);

  /** Returns a page of a succeeded query; empty if the result is lost, expired or was streamed. */
  Optional<ResultPage> readResultPage(String id, @Nullable String cursor);

  /** Returns the settings under which a query was submitted; empty if it has expired. */
  Optional<SessionSettings> findSettings(String id);

  /** Runs an analysis, or refuses at once if overload is already known. */
  default AnalyzedQuery admitAnalysis(String user, Supplier<AnalyzedQuery> analysis) {
    return analysis.get();
  }

  /** Cancels a query unless its state is final. */
  void cancelQuery(String id);

  /** Looks for new tables and columns at the sources that {@code sql} may refer to. */
  void refreshSchema(String sql);

  /** Blocks. Reads the schemas of the reachable sources that may define one of {@code enums}. */
  void refreshEnums(Set<UserType> enums);

  /** Blocks. Returns this node's catalog with the mappings of {@code pinnedTables}. */
  RestoredCatalog restoreCatalog(List<PinnedTable> pinnedTables);

  /** Blocks. Asks the source's gateways, and waits for the successor of one that has failed. */
  boolean isSourceReachable(String source);

  /** Returns why this node cannot accept queries now; empty if it can. */
  Optional<String> findUnavailabilityReason();
}
