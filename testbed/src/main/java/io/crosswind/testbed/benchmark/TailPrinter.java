package io.crosswind.testbed.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.fleet.Fleet;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Prints where the queries with the highest slowdown of a Crosswind run spent their time. */
record TailPrinter(PrintStream output, Fleet fleet, Path reportFile) {
  private static final int TAIL_PERCENT = 5;
  private static final int MAX_LISTED_QUERY_COUNT = 30;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** Prints nothing unless the fleet's own nodes answered the queries. */
  void printTail(List<QueryRecord> queries) throws IOException, InterruptedException {
    List<QueryRecord> tail =
        queries.stream()
            .filter(query -> query.timing() != null)
            .sorted(Comparator.comparingDouble(QueryRecord::computeSlowdown).reversed())
            .limit(Math.ceilDiv(TAIL_PERCENT * queries.size(), 100))
            .toList();
    if (tail.isEmpty() || fleet.getNodes().isEmpty()) {
      return;
    }
    output.printf(
        "%n%-30s %8s %11s %8s %8s %8s%n",
        "slowest " + TAIL_PERCENT + "%, ms",
        "slowdown",
        "propagation",
        "transfer",
        "source",
        "node");
    var analyzer = new CriticalPathAnalyzer(fleet.getSpec().topology(), mapSitesToRegions());
    var paths = new ArrayList<CriticalPath>();
    var reportLines = new ArrayList<String>();
    try (var client =
        new HttpQueryClient(fleet.getNodes().getFirst().getHttpUri(), REQUEST_TIMEOUT)) {
      for (QueryRecord query : tail) {
        String queryId = Objects.requireNonNull(query.timing()).queryId();
        JsonNode report = client.readReport(queryId);
        reportLines.add(report.toString());
        Optional<CriticalPath> path = analyzer.analyzeReport(report);
        path.ifPresent(paths::add);
        if (path.isPresent() && paths.size() <= MAX_LISTED_QUERY_COUNT) {
          printRow(query.template(), query.computeSlowdown(), List.of(path.get()));
        }
      }
    }
    Files.write(reportFile, reportLines);
    printRow("(mean)", computeMean(tail, QueryRecord::computeSlowdown), paths);
  }

  private void printRow(String label, double slowdown, List<CriticalPath> paths) {
    output.printf(
        "%-30s %8.2f %11.0f %8.0f %8.0f %8.0f%n",
        label,
        slowdown,
        computeMean(paths, CriticalPath::propagationMillis),
        computeMean(paths, CriticalPath::transferMillis),
        computeMean(paths, CriticalPath::sourceMillis),
        computeMean(paths, CriticalPath::nodeMillis));
  }

  private static <T> double computeMean(List<T> items, ToDoubleFunction<T> valueFunction) {
    return items.stream().mapToDouble(valueFunction).average().orElse(Double.NaN);
  }

  private Map<String, String> mapSitesToRegions() {
    var regionsBySite = new HashMap<String, String>();
    fleet.getNodes().forEach(node -> regionsBySite.put(node.getId(), node.getSite().region()));
    fleet
        .listSourceServers()
        .forEach(server -> regionsBySite.put(server.getName(), server.getSite().region()));
    return regionsBySite;
  }
}
