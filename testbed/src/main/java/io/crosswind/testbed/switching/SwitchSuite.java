package io.crosswind.testbed.switching;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.TestbedException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs the cases on the fleet's current cluster, checks each answer and prints each time. */
final class SwitchSuite implements AutoCloseable {
  /** How long conditions hold before a query that is to know about them. */
  private static final Duration SETTLE_TIME = Duration.ofSeconds(5);

  private static final int WARMUP_COUNT = 3;
  private static final List<Double> EVENT_FRACTIONS = List.of(0.15, 0.6);

  private final Fleet fleet;
  private final JdbcClient client;
  private final JdbcClient reference;
  private final Map<String, QueryOutcome> expectedOutcomes = new HashMap<>();

  private record Run(double seconds, String text) {}

  SwitchSuite(Fleet fleet, Duration timeout) {
    this.fleet = fleet;
    client = new JdbcClient(fleet.getNodes().getFirst()::openConnection, 1, timeout);
    reference =
        new JdbcClient(fleet.getReference()::openAdminConnection, 1, Duration.ofMinutes(10));
  }

  /** The first run guesses wrong; later ones have learned the row counts. */
  void measureWrongEstimate(String name, String sql) {
    Run first = runQuery(sql);
    for (int count = 0; count < WARMUP_COUNT; count++) {
      runQuery(sql);
    }
    System.out.printf("%-24s first %s  learned %s%n", name, first.text(), runQuery(sql).text());
  }

  void measureEvents(List<Event> events, int length) {
    Map<String, Run> undisturbedRuns = new HashMap<>();
    for (Event event : events) {
      String sql =
          event.changesLink()
              ? LedgerWorkload.formatTransferSql(length)
              : LedgerWorkload.formatScanSql(length);
      Event.resetFleet(fleet);
      Run undisturbed = undisturbedRuns.computeIfAbsent(sql, this::warmUp);
      StringBuilder line =
          new StringBuilder("%-24s undisturbed %s".formatted(event, undisturbed.text()));
      for (double fraction : EVENT_FRACTIONS) {
        event.prepareFleet(fleet);
        sleepUninterruptibly(SETTLE_TIME);
        CompletableFuture<Run> run =
            CompletableFuture.supplyAsync(() -> runQuery(sql), Thread::startVirtualThread);
        sleepUninterruptibly(
            Duration.ofMillis(Math.round(fraction * undisturbed.seconds() * 1000)));
        event.applyEvent(fleet);
        line.append("  at %.0f%% %s".formatted(100 * fraction, run.join().text()));
      }
      sleepUninterruptibly(SETTLE_TIME);
      System.out.println(line + "  known " + runQuery(sql).text());
    }
    Event.resetFleet(fleet);
  }

  @Override
  public void close() throws SQLException {
    client.close();
    reference.close();
  }

  private Run warmUp(String sql) {
    sleepUninterruptibly(SETTLE_TIME);
    for (int count = 0; count < WARMUP_COUNT; count++) {
      runQuery(sql);
    }
    return runQuery(sql);
  }

  private Run runQuery(String sql) {
    long startNanos = System.nanoTime();
    QueryOutcome outcome = client.executeQuery(sql);
    double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
    if (!(outcome instanceof QueryOutcome.Succeeded(var _, var timing)) || timing == null) {
      return new Run(
          seconds,
          "%5.1f s (%s)"
              .formatted(
                  seconds,
                  outcome instanceof QueryOutcome.Failed failed ? failed.sqlState() : "no timing"));
    }
    AnswerComparator.EXACT
        .findDifference(
            sql, expectedOutcomes.computeIfAbsent(sql, reference::executeQuery), outcome)
        .ifPresent(difference -> {
          throw new TestbedException(
              "query %s returned a wrong answer: %s".formatted(timing.queryId(), difference));
        });
    return new Run(seconds, "%5.2f s (%d sw)".formatted(seconds, timing.planSwitchCount()));
  }
}
