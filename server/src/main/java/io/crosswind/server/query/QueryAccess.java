package io.crosswind.server.query;

import io.crosswind.planner.schema.TableName;
import java.util.List;

/**
 * The account that submitted a query, and the grants that the query used.
 *
 * @param accountId distinguishes successive accounts of one name; may be empty
 * @param tables the tables that the user was allowed to read
 * @param barrierViews the granted views whose tables the user was not allowed to read
 */
public record QueryAccess(String accountId, List<TableName> tables, List<TableName> barrierViews) {
  /** The value for a query that 0.2.0 saved. */
  public static final QueryAccess UNKNOWN = new QueryAccess("", List.of(), List.of());

  /** Replaces the reason of a switch if {@link #hasHiddenRows}. */
  public static final String HIDDEN_REASON = "the reason is hidden by a granted view";

  /** No {@code userName} contains a colon. */
  public static String formatOwnerKey(String userName, String accountId) {
    return accountId.isEmpty() ? userName : userName + ":" + accountId;
  }

  /** Returns whether the counts of the query's stages may include rows hidden from its user. */
  public boolean hasHiddenRows() {
    return !barrierViews.isEmpty();
  }
}
