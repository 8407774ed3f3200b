package io.crosswind.testbed.disk;

import io.crosswind.testbed.benchmark.Percentiles;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.engine.ExternalEngine;
import io.crosswind.testbed.workload.ArchiveQuery;
import io.crosswind.testbed.workload.ArchiveWorkload;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Submits archive queries, each as another user, and summarizes their outcomes. */
final class ArchiveClient implements AutoCloseable {
  private static final int USER_COUNT = 16;

  /** A finished query. */
  record Sample(ArchiveQuery query, QueryOutcome outcome, double seconds) {
    String getTemplate() {
      return query.query().templateName();
    }

    /** Returns the estimate over the actual time, or NaN if the query has failed. */
    double computeEstimateRatio() {
      return outcome instanceof QueryOutcome.Succeeded(_, var timing) && timing != null
          ? timing.estimatedMillis() / timing.actualMillis()
          : Double.NaN;
    }
  }

  private final ArchiveWorkload data;
  private final RandomGenerator random;
  private final List<JdbcClient> clients;
  private int queryCount;
  private int problemCount;

  ArchiveClient(ArchiveWorkload data, String nodeAddress, long seed) {
    this.data = data;
    random = new SplittableRandom(seed);
    clients =
        new ExternalEngine(List.of(nodeAddress), USER_COUNT, USER_COUNT)
            .listConnectors().stream()
                .map(connector -> new JdbcClient(connector, 100, Duration.ofHours(1)))
                .toList();
    clients.forEach(client -> client.openIdleConnections(2));
  }

  /** Starts a query of {@code template} with new constants. */
  synchronized CompletableFuture<Sample> submitQuery(String template) {
    ArchiveQuery query =
        ArchiveQuery.drawQueries(data, random).stream()
            .filter(candidate -> candidate.query().templateName().equals(template))
            .findFirst()
            .orElseThrow();
    JdbcClient client = clients.get(queryCount++ % clients.size());
    return CompletableFuture.supplyAsync(
        () -> {
          long startNanos = System.nanoTime();
          QueryOutcome outcome = client.executeQuery(query.query().sql());
          var sample = new Sample(query, outcome, (System.nanoTime() - startNanos) / 1e9);
          System.err.printf(
              "%-17s %8.2f s  %s%n",
              template,
              sample.seconds(),
              outcome instanceof QueryOutcome.Succeeded(_, var timing) ? timing : outcome);
          return sample;
        },
        Thread::startVirtualThread);
  }

  /** Checks every answer, and prints one line for each template. */
  void printSummary(String title, List<Sample> samples) {
    System.out.println(title);
    samples.stream()
        .collect(Collectors.groupingBy(Sample::getTemplate, TreeMap::new, Collectors.toList()))
        .forEach(this::printTemplate);
  }

  /** Returns the number of queries that were wrong, failed or refused. */
  int getProblemCount() {
    return problemCount;
  }

  @Override
  public void close() throws SQLException {
    for (JdbcClient client : clients) {
      client.close();
    }
  }

  private void printTemplate(String template, List<Sample> samples) {
    List<Sample> correct =
        samples.stream()
            .filter(sample ->
                sample.outcome() instanceof QueryOutcome.Succeeded(var answer, _)
                    && answer.rows().equals(sample.query().computeRows()))
            .toList();
    problemCount += samples.size() - correct.size();
    System.out.printf(
        "  %-17s %3d of %3d correct  min %6.2f s  p50 %6.2f s  p99 %6.2f s  median estimate error %3.0f%%  %d beyond 3x%n",
        template,
        correct.size(),
        samples.size(),
        Percentiles.computePercentile(1, correct, Sample::seconds),
        Percentiles.computePercentile(50, correct, Sample::seconds),
        Percentiles.computePercentile(99, correct, Sample::seconds),
        100
            * Percentiles.computePercentile(
                50, correct, sample -> Math.abs(sample.computeEstimateRatio() - 1)),
        correct.stream()
            .filter(sample -> Math.abs(Math.log(sample.computeEstimateRatio())) > Math.log(3))
            .count());
  }
}
