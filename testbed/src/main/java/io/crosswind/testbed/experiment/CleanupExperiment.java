package io.crosswind.testbed.experiment;

import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.workload.DashboardWorkload;
import java.util.List;
import java.util.function.Consumer;

/** Ends a long query in every possible way, and measures how long the sources still work for it. */
final class CleanupExperiment implements AutoCloseable {
  /** Two stages at the busy source, so that an exported snapshot is open too. */
  private static final String SQL =
      """
      SELECT (%1$s) + id FROM stores WHERE id = 1
      UNION ALL SELECT (%1$s AND a.day > 3) + id FROM stores WHERE id = 2\
      """
          .formatted(DashboardWorkload.SOURCE_CROSS_JOIN_SQL);

  private static final double RUNNING_SECONDS = 1.5;
  private static final double POLL_SECONDS = 0.02;
  private static final double QUIET_SECONDS = 1;
  private static final double TIMEOUT_SECONDS = 30;
  private static final int EARLY_END_COUNT = 40;
  private static final double EARLY_END_STEP_SECONDS = 0.004;
  private static final double REJOIN_SECONDS = 15;

  private final Session session;
  private final SourceActivity activity;

  CleanupExperiment(Session session) {
    this.session = session;
    activity = new SourceActivity(session.getFleet().getServers());
  }

  void measureCleanup() {
    CrosswindNode gateway = session.findGateway(DashboardWorkload.BUSY_SOURCE);
    CrosswindNode coordinator =
        session.getFleet().getNodes().reversed().stream()
            .filter(node -> !node.equals(gateway))
            .findFirst()
            .orElse(gateway);
    measureEnd("cancel request", coordinator, 0, OpenQuery::cancel);
    measureEnd("statement_timeout", coordinator, (long) (RUNNING_SECONDS * 1e3), _ -> {});
    measureEnd("client disconnects", coordinator, 0, OpenQuery::close);
    measureEarlyEnds(gateway);
    measureEarlyEnds(coordinator);
    for (CrosswindNode node : List.of(coordinator, gateway)) {
      String role = node.equals(gateway) ? "coordinator and gateway" : "coordinator";
      measureEnd(role + " paused", node, 0, _ -> node.pause());
      node.resume();
      waitUntilRejoined(node);
      measureEnd(role + " killed", node, 0, _ -> node.killWithDescendants());
      node.start();
      waitUntilRejoined(node);
    }
  }

  private void measureEnd(
      String label, CrosswindNode node, long timeoutMillis, Consumer<OpenQuery> endAction) {
    try (var query = new OpenQuery(node, Session.DEFAULT_USER, timeoutMillis).start(SQL, true)) {
      double endSeconds = session.readSeconds() + RUNNING_SECONDS;
      session.sleepUntil(endSeconds - 0.1);
      int transactionCount = activity.countTransactions();
      session.sleepUntil(endSeconds);
      endAction.accept(query);
      System.out.printf(
          "%s: %d transactions at the sources, the last seen after %.2f s%n",
          label, transactionCount, measureLastActivity(endSeconds));
    }
  }

  /** The ends sweep the time in which a query is planned, dispatched and sent to its source. */
  private void measureEarlyEnds(CrosswindNode node) {
    double endSeconds = 0;
    for (int index = 1; index <= EARLY_END_COUNT; index++) {
      double delaySeconds = index * EARLY_END_STEP_SECONDS;
      boolean isTimeout = index % 2 == 0;
      try (var query =
          new OpenQuery(node, Session.DEFAULT_USER, isTimeout ? (long) (delaySeconds * 1e3) : 0)) {
        query.start(SQL, true);
        session.sleepUntil(session.readSeconds() + delaySeconds + (isTimeout ? 0.2 : 0));
        endSeconds = session.readSeconds();
      }
    }
    System.out.printf(
        "%d timeouts and disconnects within %.0f ms of submission at %s: last seen after %.2f s%n",
        EARLY_END_COUNT,
        EARLY_END_COUNT * EARLY_END_STEP_SECONDS * 1e3,
        node.getId(),
        measureLastActivity(endSeconds));
  }

  /** Returns when a transaction was last seen, in seconds since {@code startSeconds}. */
  private double measureLastActivity(double startSeconds) {
    double lastSeenSeconds = startSeconds;
    while (session.readSeconds() - lastSeenSeconds < QUIET_SECONDS
        && lastSeenSeconds - startSeconds < TIMEOUT_SECONDS) {
      if (activity.countTransactions() > 0) {
        lastSeenSeconds = session.readSeconds();
      }
      session.sleepUntil(session.readSeconds() + POLL_SECONDS);
    }
    return lastSeenSeconds - startSeconds;
  }

  private void waitUntilRejoined(CrosswindNode node) {
    node.waitUntilHealthy();
    session.warmUp(REJOIN_SECONDS);
  }

  @Override
  public void close() {
    activity.close();
  }
}
