package io.crosswind.testbed.multihost;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.benchmark.Percentiles;
import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.benchmark.Trace;
import io.crosswind.testbed.benchmark.TraceGenerator;
import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.WorkloadOptions;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code check-durability} command. */
@Command(
    name = "check-durability",
    description = {
      "Submits queries over HTTP to a running cluster while you inject faults, then reads every acknowledged ID again.",
      "Exits 1 if one is lost, stalled, wrong, or has changed its outcome."
    },
    showDefaultValues = true)
public final class DurabilityCommand implements Callable<Integer> {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int INTERVAL_SECONDS = 10;
  private static final int CHECK_THREAD_COUNT = 32;
  private static final int MAX_PRINTED_PROBLEM_COUNT = 20;

  private enum Verdict {
    NOT_ACKNOWLEDGED,
    CORRECT,
    EXPLICIT_ERROR,
    LOST,
    STALLED,
    WRONG,
    CHANGED
  }

  /** {@code outcome} is null unless {@code verdict} is CORRECT, so far, or EXPLICIT_ERROR. */
  private record Reading(Verdict verdict, @Nullable QueryOutcome outcome, String detail) {}

  private record Submission(
      double arrivalSeconds, String sql, String id, Reading reading, double latencySeconds) {}

  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions(1);

  @Option(
      names = "--node",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "A node's HTTP address. Queries go to each in turn.")
  private List<URI> nodeUris = List.of();

  @Option(names = "--rate", description = "Queries per hour.")
  private double queriesPerHour = 30_000;

  @Option(names = "--duration-s", description = "How long to submit queries.")
  private double durationSeconds = 120;

  @Option(names = "--seed", description = "Seed of the queries.")
  private long seed = 1;

  private List<HttpQueryClient> clients = List.of();

  @Override
  public Integer call() throws InterruptedException, SQLException {
    Workload workload = workloadOptions.createWorkload();
    clients = nodeUris.stream().map(uri -> new HttpQueryClient(uri, REQUEST_TIMEOUT)).toList();
    try (Deployment deployment = Deployment.startReference(workload, /* logDirectory= */ null);
        var reference =
            new JdbcClient(
                deployment.fleet().getReference()::openAdminConnection,
                Runtime.getRuntime().availableProcessors(),
                STALL_TIMEOUT);
        var checkers = Executors.newFixedThreadPool(CHECK_THREAD_COUNT)) {
      var parameters = new TraceGenerator.Parameters(durationSeconds, queriesPerHour, 0, 1, 1, 0);
      Trace trace =
          TraceGenerator.generateTrace(
              Scenario.STEADY, workload, deployment.fleet().getSpec().topology(), parameters, seed);
      System.out.println("Submitting from " + Instant.now());
      List<Submission> submissions = submitTrace(trace);
      List<Reading> readings =
          submissions.stream()
              .map(submission ->
                  CompletableFuture.supplyAsync(
                      () -> recheckQuery(submission, reference), checkers))
              .toList()
              .stream()
              .map(CompletableFuture::join)
              .toList();
      printTimeline(submissions);
      return printVerdicts(readings) ? 0 : 1;
    } finally {
      clients.forEach(HttpQueryClient::close);
    }
  }

  private List<Submission> submitTrace(Trace trace) {
    List<CompletableFuture<Submission>> futures = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (Trace.Arrival arrival : trace.arrivals()) {
      long scheduledNanos = startNanos + (long) (arrival.seconds() * 1e9);
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(scheduledNanos - System.nanoTime()));
      int nodeIndex = futures.size() % clients.size();
      futures.add(
          CompletableFuture.supplyAsync(
              () -> submitQuery(arrival, nodeIndex, scheduledNanos), Thread::startVirtualThread));
    }
    return futures.stream().map(CompletableFuture::join).toList();
  }

  private Submission submitQuery(Trace.Arrival arrival, int nodeIndex, long scheduledNanos) {
    String id = "";
    Reading reading;
    try {
      id = clients.get(nodeIndex).submitQuery(arrival.query().sql());
      reading = readOutcome(id, nodeIndex);
    } catch (IOException | InterruptedException e) {
      reading = new Reading(Verdict.NOT_ACKNOWLEDGED, null, e.toString());
    }
    return new Submission(
        arrival.seconds(),
        arrival.query().sql(),
        id,
        reading,
        (System.nanoTime() - scheduledNanos) / 1e9);
  }

  /** Asks one node after another until one gives a final answer. */
  private Reading readOutcome(String id, int firstNodeIndex) {
    long deadlineNanos = System.nanoTime() + STALL_TIMEOUT.toNanos();
    String lastFailure = "";
    for (int nodeIndex = firstNodeIndex; System.nanoTime() - deadlineNanos < 0; nodeIndex++) {
      try {
        QueryOutcome outcome =
            clients
                .get(nodeIndex % clients.size())
                .collectOutcome(id, Duration.ofNanos(deadlineNanos - System.nanoTime()));
        return outcome instanceof QueryOutcome.Failed failed
            ? new Reading(Verdict.EXPLICIT_ERROR, outcome, failed.toString())
            : new Reading(Verdict.CORRECT, outcome, "");
      } catch (IOException | InterruptedException e) {
        if (e instanceof HttpQueryClient.ErrorResponseException response
            && (response.getStatus() == HttpURLConnection.HTTP_NOT_FOUND
                || response.getStatus() == HttpURLConnection.HTTP_GONE)) {
          return new Reading(Verdict.LOST, null, id + ": " + e);
        }
        lastFailure = e.toString();
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
    return new Reading(Verdict.STALLED, null, id + ": " + lastFailure);
  }

  private Reading recheckQuery(Submission submission, JdbcClient reference) {
    Reading first = submission.reading();
    QueryOutcome firstOutcome = first.outcome();
    if (firstOutcome == null) {
      return first;
    }
    Reading second =
        readOutcome(submission.id(), Math.floorMod(submission.id().hashCode(), clients.size()));
    if (second.outcome() == null) {
      return second;
    }
    if (!firstOutcome.equals(second.outcome())) {
      return new Reading(
          Verdict.CHANGED,
          null,
          "%s: %.200s, then %.200s".formatted(submission.id(), firstOutcome, second.outcome()));
    }
    return first.verdict() != Verdict.CORRECT
        ? first
        : AnswerComparator.EXACT
            .findDifference(
                submission.sql(), reference.executeQuery(submission.sql()), firstOutcome)
            .map(
                difference -> new Reading(Verdict.WRONG, null, submission.id() + ": " + difference))
            .orElse(first);
  }

  private static void printTimeline(List<Submission> submissions) {
    System.out.println("from_s submitted succeeded failed p50_s p99_s (of succeeded)");
    submissions.stream()
        .collect(
            Collectors.groupingBy(
                submission -> (int) submission.arrivalSeconds() / INTERVAL_SECONDS,
                TreeMap::new,
                Collectors.toList()))
        .forEach((interval, group) -> {
          List<Submission> succeeded =
              group.stream()
                  .filter(submission -> submission.reading().verdict() == Verdict.CORRECT)
                  .toList();
          System.out.printf(
              "%6d %9d %9d %6d %5.2f %5.2f%n",
              interval * INTERVAL_SECONDS,
              group.size(),
              succeeded.size(),
              group.stream()
                  .filter(submission -> submission.reading().verdict() == Verdict.EXPLICIT_ERROR)
                  .count(),
              Percentiles.computePercentile(50, succeeded, Submission::latencySeconds),
              Percentiles.computePercentile(99, succeeded, Submission::latencySeconds));
        });
  }

  /** Returns whether every promise held. */
  private static boolean printVerdicts(List<Reading> readings) {
    Map<Verdict, List<Reading>> groups =
        readings.stream()
            .collect(Collectors.groupingBy(Reading::verdict, TreeMap::new, Collectors.toList()));
    groups.forEach((verdict, group) -> {
      System.out.printf("%s: %d%n", verdict, group.size());
      group.stream()
          .map(Reading::detail)
          .filter(detail -> !detail.isEmpty())
          .distinct()
          .limit(MAX_PRINTED_PROBLEM_COUNT)
          .forEach(detail -> System.out.printf("  %.500s%n", detail));
    });
    return groups.containsKey(Verdict.CORRECT)
        && Set.of(Verdict.NOT_ACKNOWLEDGED, Verdict.CORRECT, Verdict.EXPLICIT_ERROR)
            .containsAll(groups.keySet());
  }
}
