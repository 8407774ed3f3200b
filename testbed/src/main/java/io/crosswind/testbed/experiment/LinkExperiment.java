package io.crosswind.testbed.experiment;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.benchmark.Trace;
import io.crosswind.testbed.fleet.CoreList;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.ManagedProcess;
import io.crosswind.testbed.wan.Link;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Compares the bandwidths in {@code GET /v1/cluster} with the links' true ones during a trace. */
record LinkExperiment(Session session, double durationSeconds, double queriesPerHour) {
  private static final double POLL_SECONDS = 0.25;
  private static final double MAX_ERROR_RATIO = 3;
  private static final double MAX_ERROR_SECONDS = 5;

  /** The periods in which an estimate was off in one direction. */
  private static final class ErrorPeriods {
    private final Map<Link, Double> openSecondsByLink = new HashMap<>();
    private final List<Double> closedSeconds = new ArrayList<>();

    void addReading(Link link, boolean isOff) {
      if (isOff) {
        openSecondsByLink.merge(link, POLL_SECONDS, Double::sum);
      } else if (openSecondsByLink.containsKey(link)) {
        double seconds = openSecondsByLink.remove(link);
        closedSeconds.add(seconds);
        if (seconds > MAX_ERROR_SECONDS) {
          System.out.printf("%s was off for %.1f s until %s%n", link, seconds, Instant.now());
        }
      }
    }

    String formatSummary(int readingCount) {
      var periods = new ArrayList<>(closedSeconds);
      periods.addAll(openSecondsByLink.values());
      return "%.1f%% of the time, %d periods, %d over %.0f s, longest %.1f s"
          .formatted(
              100 * periods.stream().mapToDouble(each -> each).sum() / POLL_SECONDS / readingCount,
              periods.size(),
              periods.stream().filter(seconds -> seconds > MAX_ERROR_SECONDS).count(),
              MAX_ERROR_SECONDS,
              periods.stream().reduce(0.0, Math::max));
    }
  }

  /** Starts processes that keep the nodes' cores busy. */
  static List<ManagedProcess> startBusyProcesses(Fleet fleet, int processCount) {
    var command = new ArrayList<String>();
    if (!fleet.getSpec().nodeCores().isEmpty()) {
      command.addAll(List.of("taskset", "-c", CoreList.format(fleet.getSpec().nodeCores())));
    }
    command.addAll(List.of("sh", "-c", "while :; do :; done"));
    String region = fleet.getSpec().topology().getHomeRegion();
    return IntStream.range(0, processCount)
        .mapToObj(index -> fleet.startProcess("busy-" + index, region, command, Map.of()))
        .toList();
  }

  void measureErrors(Scenario scenario) {
    Trace trace = session.generateTrace(scenario, durationSeconds, queriesPerHour);
    var tooLow = new ErrorPeriods();
    var tooHigh = new ErrorPeriods();
    int readingCount = 0;
    double lowestRatio = 1;
    long startWanBytes = session.getFleet().getNetwork().readWanBytes();
    try (var executor = Executors.newSingleThreadExecutor()) {
      executor.execute(() -> session.runTrace(List.of(session.getHomeNode()), trace));
      double startSeconds = session.readSeconds();
      for (double seconds = 0; seconds < durationSeconds; seconds += POLL_SECONDS) {
        session.sleepUntil(startSeconds + seconds);
        for (JsonNode status :
            session.fetchJson(session.getHomeNode(), "/v1/cluster").path("links")) {
          var link =
              new Link(status.path("from_region").asText(), status.path("to_region").asText());
          double ratio =
              status.path("mbit_s").asDouble()
                  / session
                      .getFleet()
                      .getNetwork()
                      .getTopology()
                      .getConditions(link)
                      .megabitsPerSecond();
          if (link.crossesRegions() && ratio > 0) {
            readingCount++;
            lowestRatio = Math.min(lowestRatio, ratio);
            tooLow.addReading(link, ratio < 1 / MAX_ERROR_RATIO);
            tooHigh.addReading(link, ratio > MAX_ERROR_RATIO);
          }
        }
      }
    }
    System.out.printf(
        "%s links, 3x too low: %s, at worst %.0fx%n%s links, 3x too high: %s; WAN %.1f MB%n",
        scenario,
        tooLow.formatSummary(readingCount),
        1 / lowestRatio,
        scenario,
        tooHigh.formatSummary(readingCount),
        (double) (session.getFleet().getNetwork().readWanBytes() - startWanBytes) / 1e6);
  }
}
