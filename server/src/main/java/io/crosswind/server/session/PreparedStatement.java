package io.crosswind.server.session;

import io.crosswind.server.query.AnalyzedQuery;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement.
 *
 * @param query the analysis of a {@link Statement.WithQuery}
 * @param temporaryTables the names of those whose columns are the parameters of {@code query} after
 *     the client's
 * @param receivedNanos {@code System.nanoTime()} when the request that analyzed it arrived
 */
public record PreparedStatement(
    Statement statement,
    List<Integer> parameterTypeOids,
    @Nullable AnalyzedQuery query,
    List<String> temporaryTables,
    long receivedNanos) {
  PreparedStatement(
      Statement statement,
      List<Integer> parameterTypeOids,
      @Nullable AnalyzedQuery query,
      long receivedNanos) {
    this(statement, parameterTypeOids, query, List.of(), receivedNanos);
  }

  AnalyzedQuery getQuery() {
    return Objects.requireNonNull(query);
  }
}
