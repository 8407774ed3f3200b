package io.crosswind.testbed.verification;

import com.google.common.base.Joiner;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.workload.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times queries through each client in turn, beside the reference. */
final class InterfaceTimer {
  private static final int SLOWEST_QUERY_COUNT = 5;

  private final List<Verifier.ClientKind> clients;
  private final List<QueryTimes> queries = new ArrayList<>();

  /** {@code clientSeconds} follows the order of the clients. */
  private record QueryTimes(String name, double referenceSeconds, List<Double> clientSeconds) {
    double getExcessSeconds() {
      return Quantiles.median().compute(clientSeconds) - referenceSeconds;
    }

    String formatRow(String separator) {
      return Stream.concat(Stream.of(referenceSeconds), clientSeconds.stream())
          .map(seconds -> String.format(Locale.ROOT, "%.3f", seconds))
          .collect(Collectors.joining(separator, name + separator, ""));
    }
  }

  InterfaceTimer(List<Verifier.ClientKind> clients) {
    this.clients = clients;
  }

  /** Returns the queries that failed or differed. They are timed all the same. */
  List<Verifier.Difference> timeQueries(Fleet fleet, List<Query> timedQueries, Duration timeout)
      throws SQLException {
    List<Verifier.Difference> differences = new ArrayList<>();
    try (var verifier = new Verifier(fleet, timeout)) {
      for (Query query : timedQueries) {
        long startNanos = System.nanoTime();
        QueryOutcome expected = verifier.executeOnReference(query);
        double referenceSeconds = (System.nanoTime() - startNanos) / 1e9;
        List<Double> clientSeconds = new ArrayList<>();
        for (Verifier.ClientKind client : clients) {
          startNanos = System.nanoTime();
          QueryOutcome actual = verifier.executeOnNode(query, client);
          clientSeconds.add((System.nanoTime() - startNanos) / 1e9);
          Verifier.compareOutcomes(query, client, expected, actual).ifPresent(differences::add);
        }
        queries.add(new QueryTimes(query.templateName(), referenceSeconds, clientSeconds));
      }
    }
    return differences;
  }

  /** Returns medians, maxima and totals, and the queries that are furthest behind the reference. */
  String formatSummary() {
    return Stream.concat(
            Stream.of(
                summarizeTimes("median", times -> Quantiles.median().compute(times)),
                summarizeTimes("max", Collections::max),
                summarizeTimes("total", times -> Stats.of(times).sum())),
            queries.stream()
                .sorted(Comparator.comparingDouble(QueryTimes::getExcessSeconds).reversed())
                .limit(SLOWEST_QUERY_COUNT))
        .map(times -> "  " + times.formatRow(" ") + "\n")
        .collect(Collectors.joining("", "  seconds on the reference and " + clients + "\n", ""));
  }

  void writeCsv(Path file) throws IOException {
    String header = "template,reference," + Joiner.on(',').join(clients);
    Files.write(
        file,
        Stream.concat(Stream.of(header), queries.stream().map(times -> times.formatRow(",")))
            .toList());
  }

  private QueryTimes summarizeTimes(String name, Function<List<Double>, Double> statistic) {
    return new QueryTimes(
        name,
        statistic.apply(queries.stream().map(QueryTimes::referenceSeconds).toList()),
        IntStream.range(0, clients.size())
            .mapToObj(index ->
                statistic.apply(
                    queries.stream().map(times -> times.clientSeconds().get(index)).toList()))
            .toList());
  }
}
