package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.server.query.QueryRequest;
import java.util.Optional;
import java.util.Set;

/**
 * Plans a query again after the keys or rows that it sends to a source have exceeded the memory.
 */
final class ParameterSizeRetry {
  private static final Set<String> SENDING_REWRITES =
      Set.of(Rewrite.JOIN_SHIPPING.getOptionName(), Rewrite.SEMI_JOIN_REDUCTION.getOptionName());

  private ParameterSizeRetry() {}

  /** Returns a request whose plans send neither, or empty if that cannot avoid {@code error}. */
  static Optional<QueryRequest> findRequest(QueryError error, QueryRequest request) {
    return error.cause() == QueryError.Cause.OVERSIZED_PARAMETERS
            && !request.options().disabledRewrites().containsAll(SENDING_REWRITES)
        ? Optional.of(DataErrorRetry.disableRewrites(request, SENDING_REWRITES))
        : Optional.empty();
  }
}
