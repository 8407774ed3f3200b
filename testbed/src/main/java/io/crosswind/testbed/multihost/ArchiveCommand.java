package io.crosswind.testbed.multihost;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.engine.ExternalEngine;
import io.crosswind.testbed.workload.ArchiveQuery;
import io.crosswind.testbed.workload.ArchiveWorkload;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code check-archive} command. */
@Command(
    name = "check-archive",
    description =
        "Runs the queries of '--workload archive' one at a time. Exits 1 if one fails or is wrong.",
    showDefaultValues = true)
public final class ArchiveCommand implements Callable<Integer> {
  @Option(names = "--node", required = true, paramLabel = "HOST:PORT", description = "A node.")
  private String nodeAddress = "";

  @Option(names = "--scale", description = "Gigabytes per source, as they were loaded.")
  private double scale = 1;

  @Option(names = "--template", description = "Regular expression for the template names.")
  private Pattern templatePattern = Pattern.compile(".*");

  @Option(names = "--instances", description = "Parameter sets per template.")
  private int instanceCount = 3;

  @Option(names = "--seed", description = "Selects the parameters.")
  private long seed = 1;

  @Option(names = "--timeout-s", description = "Timeout of each query.")
  private int timeoutSeconds = 3600;

  private final List<Double> estimateErrors = new ArrayList<>();

  @Override
  public Integer call() throws SQLException {
    var data = new ArchiveWorkload(scale);
    var random = new SplittableRandom(seed);
    int problemCount = 0;
    try (var engine = new ExternalEngine(List.of(nodeAddress), 1, 1);
        var client =
            new JdbcClient(engine::openConnection, 1, Duration.ofSeconds(timeoutSeconds))) {
      for (int instance = 0; instance < instanceCount; instance++) {
        for (ArchiveQuery query : ArchiveQuery.drawQueries(data, random)) {
          if (templatePattern.matcher(query.query().templateName()).matches()
              && !checkOutcome(query, client.executeQuery(query.query().sql()))) {
            problemCount++;
          }
        }
      }
    }
    System.out.printf(
        "%d wrong or failed; estimate error: median %.0f%%, p90 %.0f%%%n",
        problemCount,
        100 * computePercentile(50, estimateErrors, error -> error),
        100 * computePercentile(90, estimateErrors, error -> error));
    return problemCount == 0 ? 0 : 1;
  }

  /** Prints the outcome and returns whether it is the right answer. */
  private boolean checkOutcome(ArchiveQuery query, QueryOutcome outcome) {
    String name = query.query().templateName();
    List<List<String>> expectedRows = query.computeRows();
    if (!(outcome instanceof QueryOutcome.Succeeded(var answer, var timing))
        || timing == null
        || !answer.rows().equals(expectedRows)) {
      System.out.printf(
          "%-17s expected %s, got %s for %s%n", name, expectedRows, outcome, query.query().sql());
      return false;
    }
    estimateErrors.add(Math.abs(timing.estimatedMillis() / timing.actualMillis() - 1));
    System.out.printf(
        "%-17s correct  actual %8.2f s  estimated %8.2f s  %d switches  %s%n",
        name,
        timing.actualMillis() / 1000,
        timing.estimatedMillis() / 1000,
        timing.planSwitchCount(),
        timing.queryId());
    return true;
  }
}
