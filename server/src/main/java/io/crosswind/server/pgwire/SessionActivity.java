package io.crosswind.server.pgwire;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.activity.SessionRegistry;
import io.crosswind.server.query.SessionReport;
import io.crosswind.server.security.User;
import io.crosswind.server.sql.session.Session;
import io.crosswind.server.sql.session.TransactionStatus;
import java.time.Instant;

/** One session in the registry. Only the session's thread changes its state. */
final class SessionActivity implements SessionRegistry.LocalSession {
  /** PostgreSQL's default {@code track_activity_query_size}. */
  private static final int MAX_SQL_LENGTH = 1024;

  private static final QueryError TERMINATION =
      QueryError.of(SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");

  private final Session session;
  private final MessageQueue messages;
  private final ClientSocket socket;
  private final SessionReport login;
  private volatile SessionReport.Activity activity;

  SessionActivity(
      Session session,
      MessageQueue messages,
      ClientSocket socket,
      int processId,
      String node,
      User user,
      String address) {
    this.session = session;
    this.messages = messages;
    this.socket = socket;
    Instant now = Instant.now();
    activity = new SessionReport.Activity("idle", now, getApplicationName(), null, "", null);
    login =
        new SessionReport(processId, node, user.name(), user.getOwnerKey(), address, now, activity);
  }

  static String truncateSql(String sql) {
    int length = Math.min(sql.length(), MAX_SQL_LENGTH);
    boolean splitsPair = length < sql.length() && Character.isLowSurrogate(sql.charAt(length));
    return sql.substring(0, splitsPair ? length - 1 : length);
  }

  void startStatement(String sql) {
    Instant now = Instant.now();
    activity =
        new SessionReport.Activity(
            "active",
            now,
            getApplicationName(),
            session.getParameters().findRole().orElse(null),
            truncateSql(sql),
            now);
  }

  void finishRequest() {
    enterIdleState(session.getStatus());
  }

  /** After Flush, the client may pause for any time within its implicit transaction. */
  void pauseRequest() {
    TransactionStatus status = session.getStatus();
    if (!isIdle()) {
      enterIdleState(status == TransactionStatus.IDLE ? TransactionStatus.IN_BLOCK : status);
    }
  }

  private void enterIdleState(TransactionStatus status) {
    SessionReport.Activity last = activity;
    String state =
        switch (status) {
          case IDLE -> "idle";
          case IN_BLOCK -> "idle in transaction";
          case FAILED -> "idle in transaction (aborted)";
        };
    activity =
        new SessionReport.Activity(
            state,
            Instant.now(),
            getApplicationName(),
            last.role(),
            last.sql(),
            last.statementTime());
  }

  /** Returns whether the session is between requests, and outside a transaction block. */
  boolean isIdle() {
    return activity.state().equals("idle");
  }

  @Override
  public SessionReport getReport() {
    return new SessionReport(
        login.processId(),
        login.node(),
        login.userName(),
        login.ownerKey(),
        login.address(),
        login.loginTime(),
        activity);
  }

  @Override
  public void cancelStatement() {
    session.cancelRequest();
  }

  @Override
  public void terminate() {
    endSession(TERMINATION);
    socket.abortAfterTimeout();
  }

  void endSession(QueryError reason) {
    session.cancelAllRequests(reason);
    messages.endWithError(reason);
  }

  private String getApplicationName() {
    return session.getParameters().values().getOrDefault("application_name", "");
  }
}
