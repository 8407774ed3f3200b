package io.crosswind.testbed.multihost;

import static com.google.common.base.Preconditions.checkArgument;
import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.WorkloadOptions;
import io.crosswind.testbed.engine.ExternalEngine;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.workload.Workload;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code measure-throughput} command. */
@Command(
    name = "measure-throughput",
    description =
        "Runs clients in a closed loop against a running cluster. Exits 1 if a query fails or is wrong.",
    showDefaultValues = true)
public final class ThroughputCommand implements Callable<Integer> {
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration REFUSAL_DELAY = Duration.ofMillis(500);

  private record Case(String sql, QueryOutcome expected) {}

  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions(1);

  @Option(
      names = "--node",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The nodes over which the clients are spread.")
  private List<String> nodeAddresses = List.of();

  @Option(names = "--clients", split = ",", description = "One run for each number of clients.")
  private List<Integer> clientCounts = List.of(300);

  @Option(
      names = "--node-bound",
      description = "Run a join of orders and shipments that is evaluated on the nodes.")
  private boolean isNodeBound;

  @Option(names = "--queries", description = "Distinct queries, which the reference answers first.")
  private int queryCount = 500;

  @Option(names = "--warmup-s", description = "Time before each run's measurement.")
  private int warmupSeconds = 10;

  @Option(names = "--duration-s", description = "Length of each run's measurement.")
  private int durationSeconds = 30;

  private final Queue<Double> latencySeconds = new ConcurrentLinkedQueue<>();
  private final Multiset<String> problems = ConcurrentHashMultiset.create();
  private final Multiset<String> refusals = ConcurrentHashMultiset.create();

  @Override
  public Integer call() throws InterruptedException, SQLException {
    checkArgument(
        queryCount > 0 && durationSeconds > 0 && clientCounts.stream().allMatch(count -> count > 0),
        "--queries, --duration-s and --clients must be positive");
    List<Case> cases = createCases(workloadOptions.createWorkload());
    for (int clientCount : clientCounts) {
      latencySeconds.clear();
      refusals.clear();
      long startNanos = System.nanoTime() + Duration.ofSeconds(warmupSeconds).toNanos();
      Parallel.runForEach(
          new ExternalEngine(nodeAddresses, clientCount, clientCount)
              .listConnectors()
              .subList(0, clientCount),
          connector -> runClient(connector, cases, startNanos));
      List<Double> latencies = List.copyOf(latencySeconds);
      System.out.printf(
          "%d clients: %.1f queries/s, p50 %.2f s, p99 %.2f s, refusals %s%n",
          clientCount,
          latencies.size() / (double) durationSeconds,
          computePercentile(50, latencies, seconds -> seconds),
          computePercentile(99, latencies, seconds -> seconds),
          refusals);
    }
    System.out.printf("%d wrong or failed: %.2000s%n", problems.size(), problems);
    return problems.isEmpty() ? 0 : 1;
  }

  private List<Case> createCases(Workload workload) throws InterruptedException, SQLException {
    var random = new SplittableRandom(1);
    try (Deployment deployment = Deployment.startReference(workload, /* logDirectory= */ null);
        var reference =
            new JdbcClient(
                deployment.fleet().getReference()::openAdminConnection,
                Runtime.getRuntime().availableProcessors(),
                QUERY_TIMEOUT)) {
      List<String> branches = isNodeBound ? listBranches(reference) : List.of();
      List<String> statements =
          IntStream.range(0, queryCount)
              .mapToObj(index ->
                  isNodeBound
                      ? formatNodeBoundSql(
                          branches.get(index % branches.size()), random.nextInt(97))
                      : workload.drawQuery(random).sql())
              .toList();
      return statements.parallelStream()
          .map(sql -> new Case(sql, reference.executeQuery(sql)))
          .toList();
    }
  }

  /** Compares up to 16 million pairs of rows, which neither source can reduce. */
  private static String formatNodeBoundSql(String branch, int remainder) {
    return """
    SELECT count(*)
    FROM (SELECT order_id FROM orders WHERE branch = '%1$s' ORDER BY 1 LIMIT 4000) o
    JOIN (SELECT shipment_id FROM shipments WHERE branch = '%1$s' ORDER BY 1 LIMIT 4000) s
      ON (o.order_id + s.shipment_id) %% 97 = %2$d\
    """
        .formatted(branch, remainder);
  }

  private static List<String> listBranches(JdbcClient reference) {
    QueryOutcome outcome = reference.executeQuery("SELECT DISTINCT branch FROM orders ORDER BY 1");
    if (!(outcome instanceof QueryOutcome.Succeeded succeeded)) {
      throw new TestbedException(
          "--node-bound needs the freight or logistics workload: " + outcome);
    }
    return succeeded.answer().rows().stream().map(row -> String.valueOf(row.getFirst())).toList();
  }

  private void runClient(JdbcClient.Connector connector, List<Case> cases, long startNanos) {
    long endNanos = startNanos + Duration.ofSeconds(durationSeconds).toNanos();
    try (var client = new JdbcClient(() -> openConnection(connector), 1, QUERY_TIMEOUT)) {
      while (System.nanoTime() - endNanos < 0) {
        Case next = cases.get(ThreadLocalRandom.current().nextInt(cases.size()));
        long submitNanos = System.nanoTime();
        QueryOutcome outcome = client.executeQuery(next.sql());
        long finishNanos = System.nanoTime();
        if (checkOutcome(next, outcome)
            && finishNanos - startNanos >= 0
            && finishNanos - endNanos < 0) {
          latencySeconds.add((finishNanos - submitNanos) / 1e9);
        }
      }
    } catch (SQLException failure) {
      throw new TestbedException("cannot close a client's connection", failure);
    }
  }

  private Connection openConnection(JdbcClient.Connector connector) throws SQLException {
    Connection connection = connector.openConnection();
    if (isNodeBound) {
      try (var statement = connection.createStatement()) {
        statement.execute("SET crosswind.disabled_rewrites = 'join_shipping'");
      }
    }
    return connection;
  }

  /** Returns whether {@code outcome} is the right answer. */
  private boolean checkOutcome(Case query, QueryOutcome outcome) {
    if (outcome instanceof QueryOutcome.Failed failure && failure.isRefusal()) {
      // The text before the first colon after the severity names what is overloaded.
      refusals.add(failure.message().replaceFirst("(?s)^(?:ERROR: )?([^:\n]*).*", "$1"));
      Uninterruptibles.sleepUninterruptibly(REFUSAL_DELAY);
      return false;
    }
    var difference = AnswerComparator.EXACT.findDifference(query.sql(), query.expected(), outcome);
    difference.ifPresent(problems::add);
    return difference.isEmpty();
  }
}
