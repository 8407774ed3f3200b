package io.crosswind.server.session;

import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryContext;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement.
 *
 * @param query the analysis of a {@link Statement.WithQuery}
 * @param context what another analysis needs to resolve {@code query} alike
 * @param receivedNanos {@code System.nanoTime()} when the request that analyzed it arrived
 */
public record PreparedStatement(
    Statement statement,
    List<Integer> parameterTypeOids,
    @Nullable AnalyzedQuery query,
    QueryContext context,
    long receivedNanos) {
  PreparedStatement(
      Statement statement,
      List<Integer> parameterTypeOids,
      @Nullable AnalyzedQuery query,
      long receivedNanos) {
    this(statement, parameterTypeOids, query, QueryContext.EMPTY, receivedNanos);
  }

  AnalyzedQuery getQuery() {
    return Objects.requireNonNull(query);
  }
}
