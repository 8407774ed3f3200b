package io.crosswind.testbed.benchmark;

import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.WorkMeter;
import io.crosswind.testbed.workload.Query;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs queries one at a time on a running cluster, and prints the time and work of each. */
public final class TemplateProfiler {
  private final Deployment deployment;
  private final ReferenceChecker checker;

  /**
   * Keeps the reference's answers, so that a query that is profiled again runs only on the cluster.
   */
  public TemplateProfiler(Deployment deployment) {
    this.deployment = deployment;
    checker = new ReferenceChecker(deployment);
  }

  /**
   * Returns whether every answer is correct.
   *
   * @param explainSlowdown a query with at least this slowdown is printed with EXPLAIN ANALYZE
   */
  public boolean profileQueries(
      List<Query> queries, Duration timeout, double explainSlowdown, PrintWriter output)
      throws SQLException {
    var records = new ArrayList<QueryRecord>();
    var details = new StringBuilder();
    output.printf(
        "%-30s %7s %7s %7s %7s %6s %9s %9s %7s %5s %3s  %s%n",
        "template",
        "ms",
        "est_ms",
        "pg_ms",
        "roof_ms",
        "slowdn",
        "rows",
        "pages",
        "wan_kB",
        "stmts",
        "sw",
        "answer");
    try (var client =
            new JdbcClient(deployment.fleet().getNodes().getFirst()::openConnection, 1, timeout);
        WorkMeter meter = deployment.createWorkMeter(deployment.fleet().getServers())) {
      client.openIdleConnections(1);
      for (Query query : queries) {
        meter.readAndReset();
        long startWanBytes = deployment.fleet().getNetwork().readWanBytes();
        long startNanos = System.nanoTime();
        QueryOutcome outcome = client.executeQuery(query.sql());
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        long wanBytes = deployment.fleet().getNetwork().readWanBytes() - startWanBytes;
        WorkMeter.Work work = meter.readAndReset();
        var arrival = new Trace.Arrival(0, Trace.Phase.BACKGROUND, query);
        QueryRecord result =
            checker.checkExecution(
                new Execution(arrival, outcome, seconds, /* isFirstRun= */ false),
                AnswerComparator.EXACT);
        records.add(result);
        printRow(output, result, work, wanBytes);
        if (result.problem() != null) {
          details.append(
              "%n-- %s: %.400s%n%s;%n"
                  .formatted(query.templateName(), result.problem(), query.sql()));
        } else if (result.computeSlowdown() >= explainSlowdown) {
          details.append(
              "%n-- %s%n%s;%n%s%n"
                  .formatted(
                      query.templateName(),
                      query.sql(),
                      EngineBenchmark.explainQuery(client, query.sql())));
        }
      }
    }
    output.println(details);
    ReportPrinter.formatClasses(records).forEach(output::println);
    return records.stream().allMatch(result -> result.status() == QueryRecord.Status.CORRECT);
  }

  private static void printRow(
      PrintWriter output, QueryRecord result, WorkMeter.Work work, long wanBytes) {
    QueryOutcome.Timing timing = result.timing();
    output.printf(
        "%-30s %7.0f %7.0f %7.1f %7.0f %6.1f %9d %9d %7d %5d %3d  %s%n",
        result.template(),
        result.latencySeconds() * 1e3,
        timing == null ? Double.NaN : timing.estimatedMillis(),
        result.referenceSeconds() * 1e3,
        result.roofline().computeSeconds() * 1e3,
        result.computeSlowdown(),
        work.rowCount(),
        work.pageCount(),
        wanBytes / 1_000,
        work.statementCount(),
        timing == null ? 0 : timing.planSwitchCount(),
        result.status() == QueryRecord.Status.CORRECT ? "correct" : result.status().name());
  }
}
