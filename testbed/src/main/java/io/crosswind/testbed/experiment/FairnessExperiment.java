package io.crosswind.testbed.experiment;

import com.google.common.collect.ImmutableMultiset;
import io.crosswind.testbed.workload.DashboardWorkload;
import io.crosswind.testbed.workload.Query;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Lets one user misbehave at the home node, and times other queries there meanwhile. */
record FairnessExperiment(Session session, int seconds) {
  private static final String HEAVY_USER = "heavy_user";
  private static final int FLOOD_QUERY_COUNT = 500;
  private static final int SATURATING_QUERIES_PER_SECOND = 200;
  private static final int CROSS_JOIN_COUNT = 8;
  private static final int STALLED_CLIENT_COUNT = 20;
  private static final int PROBES_PER_SECOND = 2;
  private static final double PAUSE_SECONDS = 3;

  void measureFairness() {
    System.out.println("no other load");
    probeQueries(Session.DEFAULT_USER);
    measureFlood(
        "one user submits 500 queries at once", FLOOD_QUERY_COUNT, 0.5, Session.DEFAULT_USER);
    measureFlood(
        "the same user saturates the busy source",
        SATURATING_QUERIES_PER_SECOND * seconds,
        seconds,
        HEAVY_USER);
    measureOpenQueries(
        "cross joins at a source", DashboardWorkload.SOURCE_CROSS_JOIN_SQL, CROSS_JOIN_COUNT, true);
    measureOpenQueries(
        "cross joins on nodes", DashboardWorkload.NODE_CROSS_JOIN_SQL, CROSS_JOIN_COUNT, true);
    measureOpenQueries(
        "cross joins on nodes whose clients read nothing",
        DashboardWorkload.NODE_CROSS_JOIN_SQL,
        CROSS_JOIN_COUNT,
        false);
    measureOpenQueries(
        "exports whose clients read nothing",
        DashboardWorkload.EXPORT_SQL,
        STALLED_CLIENT_COUNT,
        false);
  }

  private void measureFlood(String label, int queryCount, double floodSeconds, String probingUser) {
    System.out.println(label);
    CompletableFuture<List<Session.Execution>> flood =
        CompletableFuture.supplyAsync(
            () ->
                session.runAtRate(
                    queryCount,
                    floodSeconds,
                    _ ->
                        session.executeQuery(
                            session.getHomeNode(), HEAVY_USER, session.drawQuery())),
            Thread::startVirtualThread);
    probeQueries(probingUser);
    System.out.println("  that load: " + Session.formatSummary(flood.join()));
    session.sleepUntil(session.readSeconds() + PAUSE_SECONDS);
  }

  private void measureOpenQueries(String label, String sql, int queryCount, boolean readsRows) {
    System.out.println(queryCount + " " + label);
    List<OpenQuery> queries =
        IntStream.range(0, queryCount)
            .mapToObj(
                _ -> new OpenQuery(session.getHomeNode(), HEAVY_USER, 0).start(sql, readsRows))
            .toList();
    try (var activity = new SourceActivity(session.getFleet().getServers())) {
      probeQueries(Session.DEFAULT_USER);
      System.out.printf(
          "  that load: %s; %d transactions at the sources; %d MB in the largest data directory%n",
          queries.stream()
              .map(OpenQuery::formatOutcome)
              .collect(ImmutableMultiset.toImmutableMultiset()),
          activity.countTransactions(),
          session.getFleet().getNodes().stream()
              .mapToLong(DiskUsage::readMegabytes)
              .max()
              .orElseThrow());
    } finally {
      queries.forEach(OpenQuery::close);
    }
    session.sleepUntil(session.readSeconds() + PAUSE_SECONDS);
  }

  private void probeQueries(String user) {
    List.of(
            startProbes(user, "dashboard query", session::drawQuery),
            startProbes(
                user,
                "lookup at the busy source",
                () -> new Query("lookup", DashboardWorkload.BUSY_SOURCE_LOOKUP_SQL)),
            startProbes(
                user,
                "lookup at the other source",
                () -> new Query("lookup", DashboardWorkload.OTHER_SOURCE_SQL)))
        .forEach(summary -> System.out.println(summary.join()));
  }

  private CompletableFuture<String> startProbes(
      String user, String label, Supplier<Query> queries) {
    return CompletableFuture.supplyAsync(
        () ->
            "  %s: %s"
                .formatted(
                    label,
                    Session.formatSummary(
                        session.runAtRate(
                            PROBES_PER_SECOND * seconds,
                            seconds,
                            _ ->
                                session.executeQuery(session.getHomeNode(), user, queries.get())))),
        Thread::startVirtualThread);
  }
}
