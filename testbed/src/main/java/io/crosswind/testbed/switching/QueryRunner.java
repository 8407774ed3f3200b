package io.crosswind.testbed.switching;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Runs one query at a time, checks its answer, counts its chunks and saves its report. */
final class QueryRunner implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** What happens while a query runs. */
  interface Disturbance {
    Disturbance NONE = (_, _) -> {};

    /** {@code server} is the copy of the ledger that the query's first plan reads. */
    void disturbQuery(String server, CountDownLatch queryEnd) throws InterruptedException;
  }

  /** {@code referenceSql} has the same answer as {@code sql}, and may take less time. */
  record Query(String sql, String referenceSql) {
    Query(String sql) {
      this(sql, sql);
    }
  }

  private final Fleet fleet;
  private final List<PostgresServer> ledgerServers;
  private final String filePrefix;
  private final URI baseUri;
  private final HttpQueryClient client;
  private final JdbcClient reference;
  private final Map<String, QueryOutcome> expectedOutcomes = new HashMap<>();

  QueryRunner(Fleet fleet, List<PostgresServer> ledgerServers, String filePrefix) {
    this.fleet = fleet;
    this.ledgerServers = ledgerServers;
    this.filePrefix = filePrefix;
    baseUri = fleet.getNodes().getFirst().getHttpUri();
    client = new HttpQueryClient(baseUri, Duration.ofSeconds(30));
    reference =
        new JdbcClient(fleet.getReference()::openAdminConnection, 1, Duration.ofMinutes(10));
  }

  /** Saves the query's report in the log directory, in a file named after {@code label}. */
  Run runQuery(String label, Query query, Duration timeout, Disturbance disturbance)
      throws IOException, InterruptedException {
    QueryOutcome expected =
        expectedOutcomes.computeIfAbsent(query.referenceSql(), reference::executeQuery);
    List<StatementLog> logs = new ArrayList<>();
    for (PostgresServer server : ledgerServers) {
      logs.add(new StatementLog(fleet.getLogDirectory().resolve(server.getName() + ".log")));
    }
    String queryId = client.submitQuery(query.sql());
    var queryEnd = new CountDownLatch(1);
    var disturbanceTask =
        new FutureTask<>(() -> {
          disturbance.disturbQuery(findLedgerServer(readReport(queryId)), queryEnd);
          return true;
        });
    Thread.startVirtualThread(disturbanceTask);
    QueryOutcome outcome;
    try {
      outcome = client.collectOutcome(queryId, timeout);
    } catch (IOException timedOut) {
      outcome = new QueryOutcome.Failed("57014", timedOut.toString());
    }
    queryEnd.countDown();
    try {
      disturbanceTask.get();
    } catch (ExecutionException failure) {
      throw new TestbedException("cannot disturb query " + queryId, failure);
    }
    JsonNode report = readReport(queryId);
    Path reportFile = fleet.getLogDirectory().resolve(filePrefix + "-" + label + ".json");
    JSON.writeValue(reportFile.toFile(), report);
    boolean isFinished = outcome instanceof QueryOutcome.Succeeded;
    if (isFinished) {
      AnswerComparator.EXACT
          .findDifference(query.sql(), expected, outcome)
          .ifPresent(difference -> {
            throw new TestbedException(
                "query %s returned a wrong answer: %s".formatted(queryId, difference));
          });
    }
    double seconds =
        isFinished ? report.path("actual_ms").asDouble() / 1e3 : (double) timeout.toSeconds();
    return createRun(seconds, isFinished, report.path("plan_switches").asInt(), logs);
  }

  @Override
  public void close() throws SQLException {
    client.close();
    reference.close();
  }

  private static Run createRun(
      double seconds, boolean isFinished, int switchCount, List<StatementLog> logs)
      throws IOException {
    Multiset<String> allChunks = HashMultiset.create();
    int repeatedCount = 0;
    for (StatementLog log : logs) {
      Multiset<String> chunks = log.readCompletedChunks();
      repeatedCount += chunks.size() - chunks.elementSet().size();
      allChunks.addAll(chunks);
    }
    int movedCount = allChunks.size() - allChunks.elementSet().size() - repeatedCount;
    return new Run(seconds, isFinished, switchCount, allChunks.size(), repeatedCount, movedCount);
  }

  private JsonNode readReport(String queryId) throws IOException {
    URI uri = baseUri.resolve("/v1/queries/" + queryId);
    try (var body = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return JSON.readTree(body);
    }
  }

  private static String findLedgerServer(JsonNode report) {
    return report.path("stages").findValuesAsText("site").stream()
        .filter(site -> site.startsWith(LedgerWorkload.LEDGER))
        .findFirst()
        .orElse(LedgerWorkload.LEDGER);
  }
}
