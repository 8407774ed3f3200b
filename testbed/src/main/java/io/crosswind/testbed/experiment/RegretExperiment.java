package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.workload.Query;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Compares each template's chosen plan with the fastest of many forced random plans. */
record RegretExperiment(Session session) {
  private static final int FORCED_PLAN_COUNT = 24;
  private static final int FINALIST_COUNT = 3;
  private static final int REPEAT_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  void measureRegret() {
    var finalistsByQuery = new ConcurrentHashMap<Query, List<Integer>>();
    List<Query> queries =
        session.getWorkload().createOneQueryPerTemplate(1).stream()
            .filter(query -> session.getWorkload().getTemplate(query.templateName()).weight() > 0)
            .toList();
    // Forced plans have chunks of arbitrary size, which teach the work model wrong row counts.
    Map<Query, Double> chosenMillisByQuery =
        Maps.toMap(queries, query -> measureMedianMillis(query, 0, REPEAT_COUNT));
    Parallel.runForEach(
        Lists.partition(queries, Math.ceilDiv(queries.size(), 3)),
        group -> group.forEach(query -> finalistsByQuery.put(query, findFinalistSeeds(query))));
    List<Double> regrets =
        queries.stream()
            .map(query ->
                measureRegret(
                    query,
                    requireNonNull(chosenMillisByQuery.get(query)),
                    requireNonNull(finalistsByQuery.get(query))))
            .toList();
    System.out.printf(
        "chosen over best forced plan, %d templates: median %.2f, p95 %.2f%n",
        regrets.size(),
        computePercentile(50, regrets, Double::doubleValue),
        computePercentile(95, regrets, Double::doubleValue));
  }

  private List<Integer> findFinalistSeeds(Query query) {
    Map<Integer, Double> millisBySeed = new HashMap<>();
    for (int seed = 1; seed <= FORCED_PLAN_COUNT; seed++) {
      millisBySeed.put(seed, measureMedianMillis(query, seed, 1));
    }
    return millisBySeed.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .limit(FINALIST_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * The finalists are timed again while no other query runs, because the minimum of single runs is
   * biased by noise.
   */
  private double measureRegret(Query query, double chosenMillis, List<Integer> finalistSeeds) {
    Map.Entry<Integer, Double> best =
        finalistSeeds.stream()
            .map(seed -> Map.entry(seed, measureMedianMillis(query, seed, REPEAT_COUNT)))
            .min(Map.Entry.comparingByValue())
            .orElseThrow();

    System.out.printf(
        "  %-28s chosen %6.0f ms, best forced %6.0f ms (seed %d)%n",
        query.templateName(), chosenMillis, best.getValue(), best.getKey());
    return chosenMillis / best.getValue();
  }

  private double measureMedianMillis(Query query, int planSeed, int repeatCount) {
    List<Double> millis = new ArrayList<>();
    try (var client = new JdbcClient(() -> openConnection(planSeed), 1, TIMEOUT)) {
      for (int index = 0; index < repeatCount; index++) {
        millis.add(
            client.executeQuery(query.sql())
                        instanceof QueryOutcome.Succeeded(_, QueryOutcome.Timing timing)
                    && timing != null
                ? timing.actualMillis()
                : (double) TIMEOUT.toMillis());
      }
    } catch (SQLException failure) {
      throw new TestbedException("cannot close the connection", failure);
    }
    return computePercentile(50, millis, Double::doubleValue);
  }

  private Connection openConnection(int planSeed) throws SQLException {
    Connection connection = session.getHomeNode().openConnection();
    try (var statement = connection.createStatement()) {
      statement.execute("SET crosswind.random_plan_seed = " + planSeed);
    }
    return connection;
  }
}
