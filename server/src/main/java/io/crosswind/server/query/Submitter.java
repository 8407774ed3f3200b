package io.crosswind.server.query;

import java.util.function.Consumer;

/**
 * The client of a new query.
 *
 * @param auditor gets the query's ID before the query is saved or started, and throws to refuse it
 */
public record Submitter(QueryAccess access, Consumer<String> auditor) {
  /** For a request that is built again for a query that is already saved. */
  public static final Submitter NONE = new Submitter(QueryAccess.UNKNOWN, _ -> {});
}
