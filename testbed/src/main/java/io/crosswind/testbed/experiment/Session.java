package io.crosswind.testbed.experiment;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.benchmark.DisturbancePlayer;
import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.benchmark.Trace;
import io.crosswind.testbed.benchmark.TraceGenerator;
import io.crosswind.testbed.client.Answer;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A deployment with a running cluster, and a client for each node. */
final class Session implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 900;
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);
  private static final int WARMUP_CLIENT_COUNT = 4;

  /** {@code startSeconds} is on the session's clock. */
  record Execution(
      Query query, CrosswindNode node, double startSeconds, double seconds, QueryOutcome outcome) {
    QueryOutcome.@Nullable Timing findTiming() {
      return outcome instanceof QueryOutcome.Succeeded succeeded ? succeeded.timing() : null;
    }

    boolean isRefused() {
      return outcome instanceof QueryOutcome.Failed failed && failed.isRefusal();
    }
  }

  private final Deployment deployment;
  private final Map<CrosswindNode, JdbcClient> clients = new HashMap<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private final ObjectMapper mapper = new ObjectMapper();
  private final SplittableRandom random = new SplittableRandom(-1);
  private final long startNanos = System.nanoTime();
  private long traceCount;

  Session(Deployment deployment) {
    this.deployment = deployment;
    for (CrosswindNode node : getFleet().getNodes()) {
      clients.put(node, new JdbcClient(node::openConnection, MAX_CONNECTION_COUNT, QUERY_TIMEOUT));
    }
  }

  Fleet getFleet() {
    return deployment.fleet();
  }

  Workload getWorkload() {
    return deployment.workload();
  }

  CrosswindNode getHomeNode() {
    return getFleet().getNodes().getFirst();
  }

  double readSeconds() {
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }

  void sleepUntil(double seconds) {
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofNanos((long) ((seconds - readSeconds()) * 1e9)));
  }

  synchronized Query drawQuery() {
    return getWorkload().drawQuery(random);
  }

  /** Each trace has other constants than all earlier ones. */
  synchronized Trace generateTrace(Scenario scenario, double seconds, double queriesPerHour) {
    return TraceGenerator.generateTrace(
        scenario,
        getWorkload(),
        getFleet().getSpec().topology(),
        new TraceGenerator.Parameters(seconds, queriesPerHour, 0, 0, 0, 0),
        ++traceCount);
  }

  /** The outcome of a query that succeeded keeps its timing but not its rows. */
  Execution executeQuery(CrosswindNode node, Query query) {
    double startSeconds = readSeconds();
    QueryOutcome outcome = requireNonNull(clients.get(node)).executeQuery(query.sql());
    if (outcome instanceof QueryOutcome.Succeeded succeeded) {
      outcome =
          new QueryOutcome.Succeeded(
              new Answer(List.of(), List.of(), List.of()), succeeded.timing());
    }
    return new Execution(query, node, startSeconds, readSeconds() - startSeconds, outcome);
  }

  List<Execution> warmUp(double seconds) {
    return runClosedLoop(List.of(getHomeNode()), WARMUP_CLIENT_COUNT, seconds, this::drawQuery);
  }

  /** Runs clients, spread over {@code nodes}, that each submit a query when the last has ended. */
  List<Execution> runClosedLoop(
      List<CrosswindNode> nodes, int clientCount, double seconds, Supplier<Query> queries) {
    double endSeconds = readSeconds() + seconds;
    var executions = new ConcurrentLinkedQueue<Execution>();
    Parallel.runForEach(
        IntStream.range(0, clientCount).boxed().toList(),
        index -> {
          while (readSeconds() < endSeconds) {
            Execution execution = executeQuery(nodes.get(index % nodes.size()), queries.get());
            executions.add(execution);
            if (execution.findTiming() == null) {
              sleepUntil(readSeconds() + 0.5);
            }
          }
        });
    return List.copyOf(executions);
  }

  /** Submits a trace's queries on schedule, spread over {@code nodes}, in order of arrival. */
  List<Execution> runTrace(List<CrosswindNode> nodes, Trace trace) {
    var executions = new ConcurrentLinkedQueue<Execution>();
    try (var _ = new DisturbancePlayer(getFleet(), trace.disturbances());
        var executor = Executors.newCachedThreadPool()) {
      double startSeconds = readSeconds();
      for (int index = 0; index < trace.arrivals().size(); index++) {
        Trace.Arrival arrival = trace.arrivals().get(index);
        CrosswindNode node = nodes.get(index % nodes.size());
        sleepUntil(startSeconds + arrival.seconds());
        executor.execute(() -> executions.add(executeQuery(node, arrival.query())));
      }
    }
    return executions.stream().sorted(Comparator.comparingDouble(Execution::startSeconds)).toList();
  }

  /** Returns the report of a query that succeeded. */
  JsonNode fetchReport(Execution execution) {
    return fetchJson(
        execution.node(), "/v1/queries/" + requireNonNull(execution.findTiming()).queryId());
  }

  JsonNode fetchJson(CrosswindNode node, String path) {
    var request = HttpRequest.newBuilder(node.getHttpUri().resolve(path)).timeout(QUERY_TIMEOUT);
    try {
      return mapper.readTree(
          http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join().body());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() throws SQLException {
    http.close();
    for (JdbcClient client : clients.values()) {
      client.close();
    }
  }
}
