package io.crosswind.server.query;

import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SessionSettings;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query as its client sent it, from which any node can build the same {@link QueryRequest}.
 *
 * @param parameterTypeOids the declared types of the first parameters; 0 is inferred
 * @param parameterValues PostgreSQL's text, with null for NULL
 * @param timeoutMillis the session's {@code statement_timeout}, or 0 for none
 * @param skippedSources the sources whose partitions it does not read
 * @param receivedNanos {@code System.nanoTime()} when the request arrived; estimated and actual
 *     time count from it
 * @param context what another analysis needs to resolve {@code sql} as the first did
 * @param clock the times of the client's session; null to use the time of the submission
 */
public record ClientQuery(
    String user,
    String sql,
    List<Integer> parameterTypeOids,
    List<@Nullable String> parameterValues,
    SessionSettings settings,
    PlannerOptions options,
    long timeoutMillis,
    List<String> skippedSources,
    long receivedNanos,
    QueryContext context,
    @Nullable QueryClock clock) {
  public ClientQuery(
      String user,
      String sql,
      List<Integer> parameterTypeOids,
      List<@Nullable String> parameterValues,
      SessionSettings settings,
      PlannerOptions options,
      long timeoutMillis,
      List<String> skippedSources,
      long receivedNanos,
      QueryContext context) {
    this(
        user,
        sql,
        parameterTypeOids,
        parameterValues,
        settings,
        options,
        timeoutMillis,
        skippedSources,
        receivedNanos,
        context,
        null);
  }

  public ClientQuery(
      String user,
      String sql,
      List<Integer> parameterTypeOids,
      List<@Nullable String> parameterValues,
      SessionSettings settings,
      PlannerOptions options,
      long timeoutMillis,
      List<String> skippedSources,
      long receivedNanos) {
    this(
        user,
        sql,
        parameterTypeOids,
        parameterValues,
        settings,
        options,
        timeoutMillis,
        skippedSources,
        receivedNanos,
        QueryContext.EMPTY);
  }

  /** Returns the times that the query sees. Timeouts and reports use {@code submissionTime}. */
  public QueryClock getClock(Instant submissionTime) {
    return clock == null ? QueryClock.of(submissionTime) : clock;
  }

  public ClientQuery withClock(QueryClock newClock) {
    return new ClientQuery(
        user,
        sql,
        parameterTypeOids,
        parameterValues,
        settings,
        options,
        timeoutMillis,
        skippedSources,
        receivedNanos,
        context,
        newClock);
  }

  public ClientQuery withOptions(PlannerOptions newOptions) {
    return new ClientQuery(
        user,
        sql,
        parameterTypeOids,
        parameterValues,
        settings,
        newOptions,
        timeoutMillis,
        skippedSources,
        receivedNanos,
        context,
        clock);
  }

  public ClientQuery withTimeoutMillis(long newTimeoutMillis) {
    return new ClientQuery(
        user,
        sql,
        parameterTypeOids,
        parameterValues,
        settings,
        options,
        newTimeoutMillis,
        skippedSources,
        receivedNanos,
        context,
        clock);
  }

  public ClientQuery withContext(QueryContext newContext) {
    return new ClientQuery(
        user,
        sql,
        parameterTypeOids,
        parameterValues,
        settings,
        options,
        timeoutMillis,
        skippedSources,
        receivedNanos,
        newContext,
        clock);
  }

  public ClientQuery withSkippedSources(List<String> sources) {
    return new ClientQuery(
        user,
        sql,
        parameterTypeOids,
        parameterValues,
        settings,
        options,
        timeoutMillis,
        sources,
        receivedNanos,
        context,
        clock);
  }
}
