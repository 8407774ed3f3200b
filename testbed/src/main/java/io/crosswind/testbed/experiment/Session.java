package io.crosswind.testbed.experiment;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.common.collect.MoreCollectors;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.benchmark.DisturbancePlayer;
import io.crosswind.testbed.benchmark.Percentiles;
import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.benchmark.Trace;
import io.crosswind.testbed.benchmark.TraceGenerator;
import io.crosswind.testbed.client.Answer;
import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.ConfigurationFile;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A deployment with a running cluster, and a client for each node. */
final class Session implements AutoCloseable {
  static final String DEFAULT_USER = "analyst";

  /** Above what a node admits, so that no arrival waits for a connection in the client. */
  private static final int MAX_CONNECTION_COUNT = 5_000;

  /** The refusal of a query that the query log could not save in time. */
  private static final String CANNOT_CONNECT_NOW = "57P03";

  private static final int MAX_KEPT_ROW_COUNT = 100;
  private static final int FETCH_THREAD_COUNT = 50;

  /** Nodes poll their configuration file, and apply a change once they have seen it twice. */
  private static final double RELOAD_SECONDS = 4;

  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);
  private static final int WARMUP_CLIENT_COUNT = 4;

  /** {@code startSeconds} is on the session's clock. */
  record Execution(
      Query query, CrosswindNode node, double startSeconds, double seconds, QueryOutcome outcome) {
    QueryOutcome.@Nullable Timing findTiming() {
      return outcome instanceof QueryOutcome.Succeeded succeeded ? succeeded.timing() : null;
    }

    double getEndSeconds() {
      return startSeconds + seconds;
    }

    boolean isRefused() {
      return outcome instanceof QueryOutcome.Failed failed
          && (failed.isRefusal() || failed.sqlState().equals(CANNOT_CONNECT_NOW));
    }
  }

  private record ClientKey(CrosswindNode node, String user) {}

  private final Deployment deployment;
  private final ClusterSpec cluster;
  private final Map<ClientKey, JdbcClient> clients = new ConcurrentHashMap<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private final ObjectMapper mapper = new ObjectMapper();
  private final SplittableRandom random = new SplittableRandom(-1);
  private final long startNanos = System.nanoTime();
  private long traceCount;

  Session(Deployment deployment, ClusterSpec cluster) {
    this.deployment = deployment;
    this.cluster = cluster;
    getFleet().startCluster(cluster);
  }

  /** Replaces the {@code planner} section of the running nodes' configuration. */
  void configurePlanner(Map<String, Object> settings) {
    ConfigurationFile.rewriteFile(getFleet(), cluster.withConfiguration("planner", settings));
    sleepUntil(readSeconds() + RELOAD_SECONDS);
  }

  SourceSpec getSource(String name) {
    return getFleet().getSpec().sources().stream()
        .filter(source -> source.name().equals(name))
        .collect(MoreCollectors.onlyElement());
  }

  /** Returns the node through which a query has read {@code source}. */
  CrosswindNode findGateway(String source) {
    return fetchReports(warmUp(1)).values().stream()
        .flatMap(report -> report.path("stages").valueStream())
        .filter(stage -> stage.path("site").asText().equals(source))
        .map(stage -> getFleet().getNode(stage.path("node").asText()))
        .findFirst()
        .orElseThrow();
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

  double readNodeCpuSeconds() {
    return getFleet().getNodes().stream().mapToDouble(CrosswindNode::readCpuSeconds).sum();
  }

  double readSourceCpuSeconds() {
    return getFleet().getServers().stream().mapToDouble(PostgresServer::readCpuSeconds).sum();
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

  Execution executeQuery(CrosswindNode node, Query query) {
    return executeQuery(node, DEFAULT_USER, query);
  }

  /** The outcome of a query with a large answer keeps its timing but not its rows. */
  Execution executeQuery(CrosswindNode node, String user, Query query) {
    double startSeconds = readSeconds();
    QueryOutcome outcome = getClient(node, user).executeQuery(query.sql());
    if (outcome instanceof QueryOutcome.Succeeded succeeded
        && succeeded.answer().rows().size() > MAX_KEPT_ROW_COUNT) {
      outcome =
          new QueryOutcome.Succeeded(
              new Answer(List.of(), List.of(), List.of()), succeeded.timing());
    }
    return new Execution(query, node, startSeconds, readSeconds() - startSeconds, outcome);
  }

  /** Gives the default user {@code connectionCount} idle connections to each node. */
  void openConnections(int connectionCount) {
    openConnections(DEFAULT_USER, connectionCount);
  }

  void openConnections(String user, int connectionCount) {
    Parallel.runForEach(
        getFleet().getNodes(),
        node ->
            getClient(node, user)
                .openIdleConnections(Math.min(connectionCount, MAX_CONNECTION_COUNT)));
  }

  static Connection openConnection(CrosswindNode node, String user) throws SQLException {
    return DriverManager.getConnection(node.getJdbcUrl() + "&user=" + user);
  }

  private JdbcClient getClient(CrosswindNode node, String user) {
    return clients.computeIfAbsent(
        new ClientKey(node, user),
        _ -> new JdbcClient(() -> openConnection(node, user), MAX_CONNECTION_COUNT, QUERY_TIMEOUT));
  }

  /** Starts {@code queryCount} queries, evenly spread over {@code seconds}, and waits for all. */
  List<Execution> runAtRate(int queryCount, double seconds, IntFunction<Execution> client) {
    return runOnSchedule(queryCount, index -> index * seconds / queryCount, client);
  }

  List<Execution> runOnSchedule(
      int queryCount, IntToDoubleFunction arrivalSeconds, IntFunction<Execution> client) {
    List<Future<Execution>> executions = new ArrayList<>();
    try (var executor = Executors.newCachedThreadPool()) {
      double startSeconds = readSeconds();
      for (int index : IntStream.range(0, queryCount).toArray()) {
        sleepUntil(startSeconds + arrivalSeconds.applyAsDouble(index));
        executions.add(executor.submit(() -> client.apply(index)));
      }
    }
    return executions.stream().map(Futures::getUnchecked).toList();
  }

  /** Compares the answers whose rows were kept with those of the reference. */
  long countWrongAnswers(List<Execution> executions) {
    try (var reference =
        new JdbcClient(getFleet().getReference()::openAdminConnection, 4, QUERY_TIMEOUT)) {
      return executions.parallelStream()
          .filter(execution ->
              execution.outcome() instanceof QueryOutcome.Succeeded succeeded
                  && !succeeded.answer().columnNames().isEmpty())
          .filter(execution -> {
            String sql = execution.query().sql();
            return AnswerComparator.EXACT
                .findDifference(sql, reference.executeQuery(sql), execution.outcome())
                .isPresent();
          })
          .count();
    } catch (SQLException failure) {
      throw new TestbedException("cannot close the connections to the reference", failure);
    }
  }

  static String formatSummary(List<Execution> executions) {
    List<Execution> answered =
        executions.stream().filter(each -> each.findTiming() != null).toList();
    List<Execution> failed =
        executions.stream().filter(each -> each.findTiming() == null && !each.isRefused()).toList();
    return "%d answered, p50 %.3f s, p99 %.3f s; %d refused, %d failed%s"
        .formatted(
            answered.size(),
            Percentiles.computePercentile(50, answered, Execution::seconds),
            Percentiles.computePercentile(99, answered, Execution::seconds),
            executions.size() - answered.size() - failed.size(),
            failed.size(),
            Stream.concat(failed.stream(), executions.stream().filter(Execution::isRefused))
                .findFirst()
                .map(each ->
                    ", first " + each.outcome().toString().lines().findFirst().orElseThrow())
                .orElse(""));
  }

  /** Returns the seconds that {@code executions} have spent at the servers of each source. */
  Map<String, Double> measureWork(List<Execution> executions) {
    Map<String, Double> secondsBySource = new HashMap<>();
    for (JsonNode report : fetchReports(executions).values()) {
      for (JsonNode snapshot : report.path("snapshots")) {
        for (JsonNode stage : report.path("stages")) {
          if (stage.path("site").equals(snapshot.path("server"))) {
            secondsBySource.merge(
                snapshot.path("source").asText(),
                stage.path("source_ms").asDouble() / 1e3,
                Double::sum);
          }
        }
      }
    }
    return secondsBySource;
  }

  /** Returns the reports of the queries that succeeded. */
  Map<Execution, JsonNode> fetchReports(List<Execution> executions) {
    List<Execution> answered =
        executions.stream().filter(each -> each.findTiming() != null).toList();
    var reports = new ConcurrentHashMap<Execution, JsonNode>();
    // A report comes from its coordinator, which may be a WAN round trip away.
    Parallel.runForEach(
        Lists.partition(answered, 1 + answered.size() / FETCH_THREAD_COUNT),
        group -> group.forEach(execution -> reports.put(execution, fetchReport(execution))));
    return reports;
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
    List<Trace.Arrival> arrivals = trace.arrivals();
    try (var _ = new DisturbancePlayer(getFleet(), trace.disturbances())) {
      return runOnSchedule(
          arrivals.size(),
          index -> arrivals.get(index).seconds(),
          index -> executeQuery(nodes.get(index % nodes.size()), arrivals.get(index).query()));
    }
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
