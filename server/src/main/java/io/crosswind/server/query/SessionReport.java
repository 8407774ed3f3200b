package io.crosswind.server.query;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A SQL client's session, as {@code pg_stat_activity} shows it.
 *
 * @param ownerKey the account that has logged in
 */
public record SessionReport(
    int processId,
    String node,
    String userName,
    String ownerKey,
    String address,
    Instant loginTime,
    Activity activity) {
  /**
   * What changes with each statement.
   *
   * @param role the role when {@code sql} started, which may see the session too; null without one
   * @param sql the start of the current or last statement
   * @param statementTime null before the first statement
   */
  public record Activity(
      String state,
      Instant stateTime,
      String applicationName,
      @Nullable String role,
      String sql,
      @Nullable Instant statementTime) {}

  public boolean isVisibleTo(SessionViewer viewer) {
    return viewer.isAdmin()
        || viewer.ownerKey().equals(ownerKey)
        || viewer.userName().equals(activity.role());
  }
}
