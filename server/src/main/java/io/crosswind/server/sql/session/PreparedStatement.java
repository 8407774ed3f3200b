package io.crosswind.server.sql.session;

import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.RetainedQueries;
import io.crosswind.server.sql.parser.Statement;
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

  /** Returns a copy that retains no catalog, and must be analyzed again before it runs. */
  PreparedStatement releaseCatalog() {
    return new PreparedStatement(
        statement,
        parameterTypeOids,
        query == null ? null : RetainedQueries.releaseCatalog(query),
        context,
        receivedNanos - 1);
  }

  AnalyzedQuery getQuery() {
    return Objects.requireNonNull(query);
  }
}
