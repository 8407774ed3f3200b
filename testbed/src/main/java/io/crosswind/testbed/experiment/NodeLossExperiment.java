package io.crosswind.testbed.experiment;

import static java.util.Objects.requireNonNull;

import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.workload.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Submits bursts over HTTP, and kills one node as the last query of a burst arrives. A client whose
 * request fails repeats it at the next node.
 */
final class NodeLossExperiment {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);
  private static final double RETRY_DELAY_SECONDS = 0.1;
  private static final long KILL_DELAY_MILLIS = 1_000;

  /** Long enough for a restarted node to take back its gateways and to compile its hot paths. */
  private static final double REJOIN_SECONDS = 20;

  private final Session session;
  private final List<CrosswindNode> nodes;
  private final Map<CrosswindNode, HttpQueryClient> clients = new HashMap<>();

  NodeLossExperiment(Session session) {
    this.session = session;
    nodes = session.getFleet().getNodes();
  }

  /** Kills each node in turn, after a burst without a fault. */
  void measureNodeLoss() {
    nodes.forEach(node -> clients.put(node, new HttpQueryClient(node.getHttpUri(), QUERY_TIMEOUT)));
    try {
      runBurst("warm-up");
      for (CrosswindNode victim : nodes) {
        runBurst("no fault");
        CompletableFuture<Void> kill =
            CompletableFuture.runAsync(
                victim::killWithDescendants,
                CompletableFuture.delayedExecutor(KILL_DELAY_MILLIS, TimeUnit.MILLISECONDS));
        runBurst(victim.getId() + " killed");
        kill.join();
        victim.start();
        victim.waitUntilHealthy();
        session.runClosedLoop(nodes, nodes.size(), REJOIN_SECONDS, session::drawQuery);
      }
    } finally {
      clients.values().forEach(HttpQueryClient::close);
    }
  }

  private void runBurst(String label) {
    List<Session.Execution> executions =
        session.runAtRate(BurstExperiment.QUERY_COUNT, 1, this::executeQuery);
    System.out.printf(
        "%s: %s; %d wrong%n",
        label, Session.formatSummary(executions), session.countWrongAnswers(executions));
  }

  private Session.Execution executeQuery(int queryIndex) {
    Query query = session.drawQuery();
    double startSeconds = session.readSeconds();
    @Nullable String queryId = null;
    QueryOutcome outcome = null;
    for (int nodeIndex = queryIndex; outcome == null; nodeIndex++) {
      HttpQueryClient client = requireNonNull(clients.get(nodes.get(nodeIndex % nodes.size())));
      try {
        queryId = queryId == null ? client.submitQuery(query.sql()) : queryId;
        outcome = client.collectOutcome(queryId, QUERY_TIMEOUT);
      } catch (IOException failure) {
        boolean isLost =
            failure instanceof HttpQueryClient.ErrorResponseException response
                && (response.getStatus() == 404 || response.getStatus() == 410);
        if (isLost || session.readSeconds() - startSeconds > QUERY_TIMEOUT.toSeconds()) {
          outcome = new QueryOutcome.Failed("", failure.toString());
        }
        session.sleepUntil(session.readSeconds() + RETRY_DELAY_SECONDS);
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        outcome = new QueryOutcome.Failed("", interruption.toString());
      }
    }
    return new Session.Execution(
        query,
        nodes.get(queryIndex % nodes.size()),
        startSeconds,
        session.readSeconds() - startSeconds,
        outcome);
  }
}
