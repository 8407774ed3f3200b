package io.crosswind.testbed.benchmark;

import com.google.common.util.concurrent.Futures;
import io.crosswind.testbed.benchmark.QueryRecord.Status;
import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.process.TestbedException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/** Checks executions against the reference, whose answer and time it caches for later engines. */
final class ReferenceChecker implements AutoCloseable {
  private static final int CONNECTION_COUNT =
      Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private record Expected(QueryOutcome.Succeeded outcome, double seconds) {}

  private final Deployment deployment;
  private final RooflineModel rooflineModel;
  private final JdbcClient client;
  private final Map<String, Expected> expectedBySql = new ConcurrentHashMap<>();

  ReferenceChecker(Deployment deployment) {
    this.deployment = deployment;
    rooflineModel =
        new RooflineModel(deployment.workload(), deployment.fleet().getSpec().topology());
    client = new JdbcClient(this::openConnection, CONNECTION_COUNT, TIMEOUT);
  }

  List<QueryRecord> checkExecutions(List<Execution> executions, AnswerComparator comparator) {
    try (var executor = Executors.newFixedThreadPool(CONNECTION_COUNT)) {
      var futures =
          executions.stream()
              .map(execution -> executor.submit(() -> checkExecution(execution, comparator)))
              .toList();
      return futures.stream().map(Futures::getUnchecked).toList();
    }
  }

  private QueryRecord checkExecution(Execution execution, AnswerComparator comparator) {
    Trace.Arrival arrival = execution.arrival();
    String sql = arrival.query().sql();
    QueryOutcome outcome = execution.outcome();
    Status status = Status.REFUSED;
    String problem = null;
    double referenceSeconds = 0;
    Roofline roofline = Roofline.ZERO;
    if (!(outcome instanceof QueryOutcome.Failed failed && failed.isRefusal())) {
      Expected expected = getExpected(sql);
      referenceSeconds = expected.seconds();
      roofline =
          rooflineModel.computeRoofline(
              arrival.query(), expected.outcome().answer(), referenceSeconds);
      problem = comparator.findDifference(sql, expected.outcome(), outcome).orElse(null);
      if (outcome instanceof QueryOutcome.Failed) {
        status = Status.FAILED;
      } else {
        status = problem == null ? Status.CORRECT : Status.WRONG;
      }
    }
    return new QueryRecord(
        arrival.query().templateName(),
        arrival.phase(),
        arrival.seconds(),
        status,
        execution.latencySeconds(),
        referenceSeconds,
        referenceSeconds + roofline.roundTripSeconds(),
        roofline,
        outcome instanceof QueryOutcome.Succeeded succeeded ? succeeded.timing() : null,
        problem,
        sql);
  }

  /** Returns the faster of two executions, so that the time is that of a warm, idle server. */
  private Expected getExpected(String sql) {
    Expected expected = expectedBySql.get(sql);
    if (expected == null) {
      Expected first = executeOnReference(sql);
      Expected second = executeOnReference(sql);
      expected = first.seconds() < second.seconds() ? first : second;
      expectedBySql.put(sql, expected);
    }
    return expected;
  }

  private Expected executeOnReference(String sql) {
    long startNanos = System.nanoTime();
    QueryOutcome outcome = client.executeQuery(sql);
    if (!(outcome instanceof QueryOutcome.Succeeded succeeded)) {
      throw new TestbedException("the reference failed with %s on %s".formatted(outcome, sql));
    }
    return new Expected(succeeded, (System.nanoTime() - startNanos) / 1e9);
  }

  private Connection openConnection() throws SQLException {
    Connection connection = deployment.fleet().getReference().openAdminConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET jit = off; SET work_mem = '256MB'");
    }
    return connection;
  }

  @Override
  public void close() throws SQLException {
    client.close();
  }
}
