package io.crosswind.testbed.soak;

import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.workload.Query;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Submits queries at a fixed rate to random nodes, and compares each answer with the reference.
 * Half go over HTTP, and half over a new SQL connection each, so that a leak per session shows.
 */
final class SteadyLoad implements AutoCloseable {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);
  private static final int REFERENCE_CONNECTION_COUNT = 4;

  final LongAdder correctCount = new LongAdder();
  final LongAdder refusedCount = new LongAdder();
  final LongAdder failedCount = new LongAdder();
  final LongAdder wrongCount = new LongAdder();

  private final Deployment deployment;
  private final JdbcClient reference;
  private final List<HttpQueryClient> httpClients;
  private final SplittableRandom random = new SplittableRandom(1);
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  SteadyLoad(Deployment deployment, double queriesPerSecond) {
    this.deployment = deployment;
    reference =
        new JdbcClient(
            deployment.fleet().getReference()::openAdminConnection,
            REFERENCE_CONNECTION_COUNT,
            QUERY_TIMEOUT);
    httpClients =
        deployment.fleet().getNodes().stream()
            .map(node -> new HttpQueryClient(node.getHttpUri(), QUERY_TIMEOUT))
            .toList();
    var _ =
        scheduler.scheduleAtFixedRate(
            this::submitQuery, 0, (long) (1e9 / queriesPerSecond), TimeUnit.NANOSECONDS);
  }

  private void submitQuery() {
    Query query = deployment.workload().drawQuery(random);
    int nodeIndex = random.nextInt(httpClients.size());
    boolean usesHttp = random.nextBoolean();
    executor.execute(() ->
        checkOutcome(
            query,
            usesHttp
                ? httpClients.get(nodeIndex).executeQuery(query.sql())
                : executeInNewSession(deployment.fleet().getNodes().get(nodeIndex), query)));
  }

  private static QueryOutcome executeInNewSession(CrosswindNode node, Query query) {
    try (var client = new JdbcClient(node::openConnection, 1, QUERY_TIMEOUT)) {
      return client.executeQuery(query.sql());
    } catch (SQLException e) {
      return new QueryOutcome.Failed(String.valueOf(e.getSQLState()), e.toString());
    }
  }

  private void checkOutcome(Query query, QueryOutcome outcome) {
    if (outcome instanceof QueryOutcome.Failed failure && failure.isRefusal()) {
      refusedCount.increment();
      return;
    }
    AnswerComparator.EXACT
        .findDifference(query.sql(), reference.executeQuery(query.sql()), outcome)
        .ifPresentOrElse(
            difference -> {
              (outcome instanceof QueryOutcome.Failed ? failedCount : wrongCount).increment();
              System.err.printf("%s: %s%n", query.templateName(), difference);
            },
            correctCount::increment);
  }

  /** Waits for the queries that are in flight. */
  @Override
  public void close() throws SQLException {
    scheduler.close();
    executor.close();
    httpClients.forEach(HttpQueryClient::close);
    reference.close();
  }
}
