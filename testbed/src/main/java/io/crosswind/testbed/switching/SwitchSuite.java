package io.crosswind.testbed.switching;

import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.switching.QueryRunner.Disturbance;
import io.crosswind.testbed.switching.QueryRunner.Query;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Runs the cases on the fleet's current cluster, and adds each time to a table. */
final class SwitchSuite implements AutoCloseable {
  /** How long conditions hold before a query that is to know about them. */
  private static final Duration SETTLE_TIME = Duration.ofSeconds(4);

  /** A link's model forgets a collapse only after a probe, which its budget delays. */
  private static final Duration LINK_RECOVERY_TIME = Duration.ofSeconds(8);

  /** The work model learns a surprising time only after a probe of the server. */
  private static final Duration LEARNING_TIME = Duration.ofSeconds(2);

  private static final int LEARNING_RUN_COUNT = 4;

  /** Queries this long are run only once to teach the work model. */
  private static final int MIN_LONG_QUERY_SECONDS = 30;

  /**
   * The size of the suite.
   *
   * @param length the approximate seconds of an undisturbed query
   * @param eventPercents when events happen, as percentages of the undisturbed query's time
   */
  record Parameters(
      int length,
      List<Integer> eventPercents,
      int runCount,
      boolean measuresKnown,
      Duration timeout) {}

  private final Mode mode;
  private final Parameters parameters;
  private final ResultTable table;
  private final Conditions conditions;
  private final QueryRunner runner;
  private final Map<Query, Run> undisturbedRuns = new HashMap<>();

  SwitchSuite(Fleet fleet, Layout layout, Mode mode, Parameters parameters, ResultTable table) {
    this.mode = mode;
    this.parameters = parameters;
    this.table = table;
    conditions = new Conditions(fleet);
    runner = new QueryRunner(fleet, conditions.listLedgerServers(), layout + "-" + mode);
  }

  /** The first run of each shape guesses wrong; later ones have learned the row counts. */
  void measureWrongEstimate(WrongEstimate estimate) throws IOException, InterruptedException {
    runQuery(estimate + "-warm-up", new Query(estimate.formatSql(0, 1)), Disturbance.NONE);
    for (int index = 1; index <= parameters.runCount(); index++) {
      var query =
          new Query(estimate.formatSql(index, parameters.length()), estimate.formatSql(1, 1));
      table.addRun(
          estimate.name(), mode.name(), runQuery(estimate + "-" + index, query, Disturbance.NONE));
      if (isKnownMeasured()) {
        table.addRun(
            estimate.name(),
            ResultTable.KNOWN,
            runLearnedQuery(estimate + "-known-" + index, query));
      }
    }
  }

  void measureEvent(Event event) throws IOException, InterruptedException {
    Query query =
        event.changesLink()
            ? LedgerWorkload.createTransferQuery(parameters.length())
            : LedgerWorkload.createScanQuery(parameters.length());
    Run undisturbed = undisturbedRuns.get(query);
    if (undisturbed == null) {
      Thread.sleep(SETTLE_TIME);
      undisturbed = runLearnedQuery(event + "-undisturbed", query);
      undisturbedRuns.put(query, undisturbed);
    }
    for (int index = 1; index <= parameters.runCount(); index++) {
      measureEventOnce(event, query, undisturbed, index);
    }
  }

  @Override
  public void close() throws SQLException {
    runner.close();
  }

  private void measureEventOnce(Event event, Query query, Run undisturbed, int runIndex)
      throws IOException, InterruptedException {
    var disturbedServer = new AtomicReference<>(LedgerWorkload.LEDGER);
    for (int percent : parameters.eventPercents()) {
      conditions.prepareEvent(event);
      Thread.sleep(event.changesLink() ? LINK_RECOVERY_TIME : SETTLE_TIME);
      Run run =
          runQuery(
              "%s-%d-%d".formatted(event, percent, runIndex),
              query,
              (server, queryEnd) -> {
                disturbedServer.set(server);
                long delayMillis = Math.round(10 * percent * undisturbed.seconds());
                if (!queryEnd.await(delayMillis, TimeUnit.MILLISECONDS)) {
                  conditions.applyEvent(event, server, undisturbed.seconds(), queryEnd);
                }
              });
      table.addRun(formatCaseName(event, percent), mode.name(), run);
      if (mode == Mode.ADAPTIVE) {
        table.addRun(formatCaseName(event, percent), ResultTable.UNDISTURBED, undisturbed);
      }
    }
    if (isKnownMeasured()) {
      Run known = undisturbed;
      if (event.isPersistent()) {
        conditions.applyEvent(
            event, Objects.requireNonNull(disturbedServer.get()), 0, new CountDownLatch(0));
        Thread.sleep(SETTLE_TIME);
        known = runQuery(event + "-known-" + runIndex, query, Disturbance.NONE);
      }
      addKnownRun(event, known, undisturbed);
    }
    conditions.resetFleet();
  }

  /**
   * Without a replica no plan avoids a stall, and no plan can use a source before it recovers. A
   * plan that knows a slowdown to be brief stays.
   */
  private void addKnownRun(Event event, Run known, Run undisturbed) {
    for (int percent : parameters.eventPercents()) {
      Run restarted = known.addSeconds(percent * undisturbed.seconds() / 100);
      if (event != Event.SOURCE_STALLS || conditions.listLedgerServers().size() > 1) {
        String caseName = formatCaseName(event, percent);
        table.addRun(
            caseName, ResultTable.KNOWN, event == Event.SOURCE_RECOVERS ? restarted : known);
        table.addRun(
            caseName,
            ResultTable.RESTARTED,
            event == Event.SOURCE_SLOWS_BRIEFLY ? known : restarted);
      }
    }
  }

  private boolean isKnownMeasured() {
    return mode == Mode.ADAPTIVE && parameters.measuresKnown();
  }

  /** Returns the fastest run, because the planner may try a new shape in each. */
  private Run runLearnedQuery(String label, Query query) throws IOException, InterruptedException {
    List<Run> runs = new ArrayList<>();
    int runCount = parameters.length() < MIN_LONG_QUERY_SECONDS ? LEARNING_RUN_COUNT : 1;
    for (int index = 1; index <= runCount; index++) {
      runs.add(runQuery(label + "-" + index, query, Disturbance.NONE));
      Thread.sleep(LEARNING_TIME);
    }
    return Collections.min(runs, Comparator.comparingDouble(Run::seconds));
  }

  private Run runQuery(String label, Query query, Disturbance disturbance)
      throws IOException, InterruptedException {
    Run run = runner.runQuery(label, query, parameters.timeout(), disturbance);
    System.out.printf("%-44s %s%n", label, run.formatDetails());
    return run;
  }

  private static String formatCaseName(Event event, int percent) {
    return "%s at %d%%".formatted(event, percent);
  }
}
