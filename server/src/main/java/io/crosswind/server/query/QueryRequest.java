package io.crosswind.server.query;

import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.schema.SessionSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query to run.
 *
 * @param query what runs, which differs from {@code origin} if it reads the catalog
 * @param parameterValues the values of the parameters of {@code query}
 */
public record QueryRequest(
    ClientQuery origin,
    AnalyzedQuery query,
    List<@Nullable String> parameterValues,
    Submitter submitter) {
  public QueryRequest(
      ClientQuery origin, AnalyzedQuery query, List<@Nullable String> parameterValues) {
    this(origin, query, parameterValues, Submitter.NONE);
  }

  public QueryRequest withSubmitter(Submitter newSubmitter) {
    return new QueryRequest(origin, query, parameterValues, newSubmitter);
  }

  public String user() {
    return origin.user();
  }

  public SessionSettings settings() {
    return origin.settings();
  }

  public PlannerOptions options() {
    return origin.options();
  }

  public long timeoutMillis() {
    return origin.timeoutMillis();
  }

  public long receivedNanos() {
    return origin.receivedNanos();
  }

  public QueryRequest withTimeoutMillis(long newTimeoutMillis) {
    return new QueryRequest(
        origin.withTimeoutMillis(newTimeoutMillis), query, parameterValues, submitter);
  }

  public QueryRequest withOptions(PlannerOptions newOptions) {
    return new QueryRequest(origin.withOptions(newOptions), query, parameterValues, submitter);
  }
}
