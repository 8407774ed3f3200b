package io.crosswind.testbed.benchmark;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Futures;
import io.crosswind.testbed.benchmark.QueryRecord.Status;
import io.crosswind.testbed.client.Answer;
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
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String DATA_EXCEPTION_CLASS = "22";
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private record Expected(QueryOutcome outcome, double seconds, ReferencePlan plan) {}

  private final RooflineModel rooflineModel;
  private final JdbcClient client;
  private final Map<String, Expected> expectedBySql = new ConcurrentHashMap<>();

  ReferenceChecker(Deployment deployment) {
    rooflineModel = RooflineModel.create(deployment);
    client = new JdbcClient(() -> openConnection(deployment), CONNECTION_COUNT, TIMEOUT);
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

  QueryRecord checkExecution(Execution execution, AnswerComparator comparator) {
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
      if (expected.outcome() instanceof QueryOutcome.Succeeded succeeded) {
        roofline =
            rooflineModel.computeRoofline(
                arrival.query(), succeeded.answer(), referenceSeconds, expected.plan());
      }
      problem = comparator.findDifference(sql, expected.outcome(), outcome).orElse(null);
      if (problem == null) {
        status = Status.CORRECT;
      } else {
        status = outcome instanceof QueryOutcome.Failed ? Status.FAILED : Status.WRONG;
      }
    }
    return new QueryRecord(
        arrival.query().templateName(),
        arrival.phase(),
        execution.isFirstRun(),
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
      ReferencePlan plan = explainOnReference(sql);
      Expected first = timeOnReference(sql, plan);
      Expected second = timeOnReference(sql, plan);
      expected = first.seconds() < second.seconds() ? first : second;
      expectedBySql.put(sql, expected);
    }
    return expected;
  }

  private ReferencePlan explainOnReference(String sql) {
    if (!(client.executeQuery("EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) " + sql)
        instanceof QueryOutcome.Succeeded(Answer answer, _))) {
      return new ReferencePlan(Map.of(), Map.of());
    }
    try {
      return ReferencePlan.parsePlan(JSON.readTree(answer.rows().getFirst().getFirst()));
    } catch (JsonProcessingException e) {
      throw new TestbedException("cannot parse the reference's plan of " + sql, e);
    }
  }

  private Expected timeOnReference(String sql, ReferencePlan plan) {
    long startNanos = System.nanoTime();
    QueryOutcome outcome = executeOnReference(sql);
    return new Expected(outcome, (System.nanoTime() - startNanos) / 1e9, plan);
  }

  /** A data exception, such as a division by zero, is the query's correct outcome. */
  private QueryOutcome executeOnReference(String sql) {
    QueryOutcome outcome = client.executeQuery(sql);
    if (outcome instanceof QueryOutcome.Failed failed
        && !failed.sqlState().startsWith(DATA_EXCEPTION_CLASS)) {
      throw new TestbedException("the reference failed with %s on %s".formatted(outcome, sql));
    }
    return outcome;
  }

  static Connection openConnection(Deployment deployment) throws SQLException {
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
