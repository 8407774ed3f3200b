package io.crosswind.testbed.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs a join of three long scans, one in each region, and hits each node in turn halfway through.
 * One query has its coordinator there and one elsewhere; more would queue for slots. The sources
 * count how often each scan was started.
 */
final class LongQueryScenario {
  private static final int ROWS_PER_SECOND = 10;
  private static final List<String> SOURCES =
      FaultFleet.GENERATOR.accounts().stream().map(VersionedTable::source).toList();

  /** A backend reports its table statistics when it has been idle for this long. */
  private static final Duration STATISTICS_DELAY = Duration.ofSeconds(11);

  private final Fleet fleet;
  private final int querySeconds;

  /** Creates the tables. The cluster must not have been started. */
  LongQueryScenario(Fleet fleet, int querySeconds) {
    this.fleet = fleet;
    this.querySeconds = querySeconds;
    for (String source : SOURCES) {
      fleet
          .getServer(source)
          .executeSql(
              """
              CREATE TABLE steps AS SELECT generate_series(1, %d) AS id;
              CREATE VIEW paced_steps AS SELECT id FROM steps WHERE pause_row(id, 1);
              ANALYZE steps\
              """
                  .formatted(querySeconds * ROWS_PER_SECOND));
    }
  }

  void measureFault(Fault fault, Duration hold) {
    for (CrosswindNode target : fleet.getNodes()) {
      Map<String, Long> earlierCounts = countScans();
      Map<String, CompletableFuture<String>> outcomes = new TreeMap<>();
      var timeline = new FaultTimeline();
      try (var http = new HttpObserver(timeline);
          var log =
              new EventLog(
                  fleet.getLogDirectory().resolve(fault + "-" + target.getId() + ".jsonl"))) {
        var driver =
            new QueryDriver(
                fleet.getNodes(), http, timeline, Duration.ofSeconds(5L * querySeconds));
        CrosswindNode otherNode =
            fleet.getNodes().get((fleet.getNodes().indexOf(target) + 1) % fleet.getNodes().size());
        // A SQL client of a killed node loses its connection, whatever the cluster does.
        QueryHistory.Protocol targetProtocol =
            fault == Fault.KILL_NODE ? QueryHistory.Protocol.HTTP : QueryHistory.Protocol.WIRE;
        for (QueryHistory.Protocol protocol : QueryHistory.Protocol.values()) {
          CrosswindNode node = protocol == targetProtocol ? target : otherNode;
          var history =
              new QueryHistory(
                  UUID.randomUUID().toString(), protocol, createQuery(), Map.of(), log);
          outcomes.put(
              protocol + " at " + node.getId(),
              CompletableFuture.supplyAsync(
                  () -> {
                    driver.runQuery(history, node);
                    return describeOutcome(history);
                  },
                  Thread::startVirtualThread));
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(querySeconds / 2));
        timeline.beginFault(fault, target.getId(), TargetRole.ANY, Set.of(target.getId()));
        new NodeFaults(fleet, Map.of(), new NodeRestarts())
            .injectFault(fault, target, hold, new SplittableRandom(1));
        System.out.printf(
            "%n%s of %s for %d s, halfway through queries of %d s%n",
            fault, target.getId(), hold.toSeconds(), querySeconds);
        outcomes.forEach(
            (client, outcome) -> System.out.printf("  %-16s %s%n", client, outcome.join()));
        System.out.printf("  violations: %s%n", log.getViolations());
      } catch (IOException e) {
        throw new TestbedException("cannot write to " + fleet.getLogDirectory(), e);
      }
      Parallel.runForEach(fleet.getNodes(), CrosswindNode::waitUntilHealthy);
      Uninterruptibles.sleepUninterruptibly(STATISTICS_DELAY);
      Map<String, Long> scanCounts = countScans();
      scanCounts.replaceAll((server, count) -> count - earlierCounts.getOrDefault(server, 0L));
      System.out.printf("  scans for %d queries: %s%n", outcomes.size(), scanCounts);
    }
  }

  /** Full joins keep the three scans independent of each other. */
  private CheckedQuery createQuery() {
    long rowCount = (long) querySeconds * ROWS_PER_SECOND;
    return new CheckedQuery(
        "long",
        "SELECT count(*), sum(a.id + b.id + c.id) FROM %s.paced_steps a FULL JOIN %s.paced_steps b ON b.id = a.id FULL JOIN %s.paced_steps c ON c.id = b.id"
            .formatted(SOURCES.get(0), SOURCES.get(1), SOURCES.get(2)),
        List.of(),
        _ -> Map.of(),
        _ ->
            Stream.of(
                CheckedQuery.formatRow(List.of(rowCount, 3 * rowCount * (rowCount + 1) / 2))));
  }

  private Map<String, Long> countScans() {
    return fleet.getServers().stream()
        .filter(server -> SOURCES.stream().anyMatch(server.getName()::startsWith))
        .collect(
            Collectors.toMap(
                PostgresServer::getName,
                server ->
                    server.queryLong(
                        "SELECT seq_scan FROM pg_stat_user_tables WHERE relname = 'steps'"),
                Long::sum,
                TreeMap::new));
  }

  private static String describeOutcome(QueryHistory history) {
    Long answerNanos = history.getAnswerNanos();
    QueryHistory.FinalReport report = history.getFinalReport();
    if (report == null) {
      return "no final state";
    }
    return answerNanos == null
        ? "failed: " + report.body().path("error").path("message").asText()
        : "%.1f s, attempt %s, switches %s"
            .formatted(
                (answerNanos - history.submitNanos) / 1e9,
                report.body().path("attempt"),
                report.body().path("switches").findValuesAsText("kind"));
  }
}
