package io.crosswind.server.query;

import java.util.List;
import java.util.function.Consumer;

/**
 * The client of a new query.
 *
 * @param auditor gets the query's ID before the query is saved or started, and throws to refuse it
 * @param maxStalenessMillis how old a cached result may be; 0 to use none
 * @param groups the groups whose concurrency limits the query counts against
 */
public record Submitter(
    QueryAccess access, Consumer<String> auditor, long maxStalenessMillis, List<String> groups) {
  /** For a request that is built again for a query that is already saved. */
  public static final Submitter NONE = new Submitter(QueryAccess.UNKNOWN, _ -> {}, 0, List.of());
}
