package io.crosswind.testbed.benchmark;

import static com.google.common.base.Preconditions.checkArgument;
import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code compare} command. */
@Command(name = "compare", description = "Compares the engines in JSON records of 'benchmark'.")
public final class CompareCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "Runs of one engine are pooled.")
  private List<Path> files = List.of();

  @Option(
      names = "--supported",
      description = "Omit the queries that any engine rejected or answered differently.")
  private boolean omitsUnsupported;

  @Option(
      names = "--gain",
      description =
          "Print the gain of adapting. The files are of a static, an adaptive and an oracle engine, in that order.")
  private boolean printsGain;

  @Override
  public Integer call() throws IOException {
    var queriesByEngine = new LinkedHashMap<String, List<QueryRecord>>();
    Set<String> omittedSql = new HashSet<>();
    for (Path file : files) {
      RunResult result = new ObjectMapper().readValue(file.toFile(), RunResult.class);
      checkArgument(
          result.formatVersion() == RunResult.FORMAT_VERSION,
          "%s has format version %s, expected %s",
          file,
          result.formatVersion(),
          RunResult.FORMAT_VERSION);
      queriesByEngine
          .computeIfAbsent(result.engine(), _ -> new ArrayList<>())
          .addAll(result.queries());
      result.queries().stream()
          .filter(query -> omitsUnsupported && isUnsupported(query))
          .forEach(query -> omittedSql.add(query.sql()));
    }
    queriesByEngine
        .values()
        .forEach(queries -> queries.removeIf(query -> omittedSql.contains(query.sql())));
    if (printsGain) {
      List<List<QueryRecord>> runs = List.copyOf(queriesByEngine.values());
      checkArgument(runs.size() == 3, "--gain needs 3 engines, got %s", queriesByEngine.keySet());
      System.out.print(new AdaptationGain(runs.get(0), runs.get(1), runs.get(2)).formatSummary());
      return 0;
    }
    printMedians(queriesByEngine);
    queriesByEngine.forEach((engine, queries) -> {
      System.out.printf("%n== %s%n", engine);
      ReportPrinter.formatClasses(queries).forEach(System.out::println);
    });
    return 0;
  }

  /** A timeout or a refusal stays in the comparison. */
  private static boolean isUnsupported(QueryRecord query) {
    return query.status() == QueryRecord.Status.WRONG
        || (query.status() == QueryRecord.Status.FAILED
            && query.latencySeconds() < Slowdown.TIMEOUT_SECONDS - 1);
  }

  private static void printMedians(Map<String, List<QueryRecord>> queriesByEngine) {
    System.out.printf("%-30s", "median ms");
    queriesByEngine.keySet().forEach(engine -> System.out.printf(" %14.14s", engine));
    System.out.println();
    List<Map<String, List<QueryRecord>>> columns =
        queriesByEngine.values().stream().map(QueryRecord::groupByTemplate).toList();
    for (String template : columns.getFirst().keySet()) {
      System.out.printf("%-30s", template);
      for (Map<String, List<QueryRecord>> column : columns) {
        System.out.printf(
            " %14.0f",
            1e3
                * computePercentile(
                    50,
                    column.getOrDefault(template, List.of()),
                    QueryRecord::computeScoredSeconds));
      }
      System.out.println();
    }
  }
}
