package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.SourceSpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Compares the end of a burst of 200 queries with the time that its busiest source needs. */
record BurstExperiment(Session session) {
  static final int QUERY_COUNT = 200;
  private static final int SAMPLE_QUERY_COUNT = 40;
  private static final double BOUND_FACTOR = 1.3;
  private static final double PAUSE_SECONDS = 3;

  void measureBursts(int burstCount) {
    List<CrosswindNode> nodes = session.getFleet().getNodes();
    List<Session.Execution> samples =
        IntStream.range(0, SAMPLE_QUERY_COUNT)
            .mapToObj(
                index -> session.executeQuery(nodes.get(index % nodes.size()), session.drawQuery()))
            .toList();
    Map.Entry<String, Double> bottleneck =
        Collections.max(session.measureWork(samples).entrySet(), Map.Entry.comparingByValue());
    SourceSpec source = session.getSource(bottleneck.getKey());
    double workSeconds = bottleneck.getValue() * QUERY_COUNT / SAMPLE_QUERY_COUNT;
    double coreCount = source.cpuShare() * (1 + source.replicas().size());
    double querySeconds = computePercentile(50, samples, Session.Execution::seconds);
    System.out.printf(
        "%d queries alone take %.2f s at source %s, which has %.0f cores, and %.2f s each: the bound is %.2f s%n",
        QUERY_COUNT,
        workSeconds,
        source.name(),
        coreCount,
        querySeconds,
        BOUND_FACTOR * workSeconds / coreCount + querySeconds);
    session.openConnections(QUERY_COUNT / nodes.size() + 1);
    for (int burst = 0; burst < burstCount; burst++) {
      measureBurst(nodes);
      session.sleepUntil(session.readSeconds() + PAUSE_SECONDS);
    }
  }

  private void measureBurst(List<CrosswindNode> nodes) {
    double startCpuSeconds = session.readSourceCpuSeconds();
    double startNodeCpuSeconds = session.readNodeCpuSeconds();
    List<Session.Execution> executions =
        session.runAtRate(
            QUERY_COUNT,
            1,
            index -> session.executeQuery(nodes.get(index % nodes.size()), session.drawQuery()));
    double cpuSeconds = session.readSourceCpuSeconds() - startCpuSeconds;
    double nodeCpuSeconds = session.readNodeCpuSeconds() - startNodeCpuSeconds;
    System.out.printf(
        "  last answer after %.2f s; %s; %d wrong; %.2f CPU s at the sources, %.2f at the nodes; stages on each node: %s%n",
        computePercentile(100, executions, Session.Execution::getEndSeconds)
            - executions.getFirst().startSeconds(),
        Session.formatSummary(executions),
        session.countWrongAnswers(executions),
        cpuSeconds,
        nodeCpuSeconds,
        countNodeStages(executions));
  }

  /** Counts the stages that ran on each node itself, such as joins. */
  private List<Long> countNodeStages(List<Session.Execution> executions) {
    List<String> sites =
        session.fetchReports(executions).values().stream()
            .flatMap(report -> report.path("stages").valueStream())
            .map(stage -> stage.path("site").asText())
            .toList();
    return session.getFleet().getNodes().stream()
        .map(node -> sites.stream().filter(node.getId()::equals).count())
        .toList();
  }
}
