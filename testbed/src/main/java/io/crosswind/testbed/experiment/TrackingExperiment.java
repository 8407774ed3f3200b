package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.testbed.benchmark.Scenario;
import io.crosswind.testbed.benchmark.Trace;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Steps one source's load or one link's bandwidth while queries run, and reads from {@code GET
 * /v1/cluster} at the home node how soon that model follows and how far the other one moves.
 */
record TrackingExperiment(Session session, double queriesPerHour) {
  private static final double STEP_SECONDS = 10;
  private static final double RECOVERY_SECONDS = 12;
  private static final double POLL_SECONDS = 0.05;
  private static final double SLOWDOWN = 4;
  private static final double BANDWIDTH_DROP = 10;

  private record Reading(double seconds, double slowdown, double megabits, double rttMillis) {}

  void measureSteps(int stepCount) {
    Topology topology = session.getFleet().getSpec().topology();
    List<Workload.Source> sources =
        session.getWorkload().sources().stream()
            .filter(source -> !source.region().equals(topology.getHomeRegion()))
            .toList();
    double seconds = stepCount * 2 * (STEP_SECONDS + RECOVERY_SECONDS) + 2;
    Trace trace = session.generateTrace(Scenario.STEADY, seconds, queriesPerHour);
    try (var executor = Executors.newSingleThreadExecutor()) {
      executor.execute(() -> session.runTrace(List.of(session.getHomeNode()), trace));
      for (int index = 0; index < stepCount; index++) {
        Workload.Source source = sources.get(index * 5 % sources.size());
        var link = new Link(source.region(), topology.getHomeRegion());
        measureLoadStep(source.name(), link);
        measureLinkStep(source.name(), link, topology.getConditions(link));
      }
    }
  }

  private void measureLoadStep(String server, Link link) {
    List<Reading> before = readModels(server, link, 1);
    session.getFleet().getServer(server).setSlowdown(SLOWDOWN);
    List<Reading> during = readModels(server, link, STEP_SECONDS);
    session.getFleet().getServer(server).setSlowdown(1);
    List<Reading> after = readModels(server, link, RECOVERY_SECONDS - 1);
    System.out.printf(
        "load %-20s to 4x: in model after %4.1f s, median %5.2f, recovery %4.1f s; bandwidth moved %+.0f%%, RTT %+.0f%%%n",
        server,
        findFirstSeconds(during, reading -> reading.slowdown() > 0.7 * SLOWDOWN),
        computePercentile(50, during, Reading::slowdown),
        findFirstSeconds(after, reading -> reading.slowdown() < 1.5),
        computeMovePercent(before, during, Reading::megabits),
        computeMovePercent(before, during, Reading::rttMillis));
  }

  private void measureLinkStep(String server, Link link, LinkConditions normal) {
    Network network = session.getFleet().getNetwork();
    double megabits = normal.megabitsPerSecond() / BANDWIDTH_DROP;
    List<Reading> before = readModels(server, link, 1);
    network.setLink(link.fromRegion(), link.toRegion(), normal.withMegabitsPerSecond(megabits));
    List<Reading> during = readModels(server, link, STEP_SECONDS);
    network.setLink(link.fromRegion(), link.toRegion(), normal);
    List<Reading> after = readModels(server, link, RECOVERY_SECONDS - 1);
    System.out.printf(
        "link %-8s %5.1f to %.0f Mbit/s: in model after %4.1f s, median %5.1f, recovery %4.1f s; slowdown moved %+.0f%%%n",
        link.fromRegion(),
        before.getLast().megabits(),
        megabits,
        findFirstSeconds(during, reading -> reading.megabits() < 2 * megabits),
        computePercentile(50, during, Reading::megabits),
        findFirstSeconds(after, reading -> reading.megabits() > normal.megabitsPerSecond() / 2),
        computeMovePercent(before, during, Reading::slowdown));
  }

  private List<Reading> readModels(String server, Link link, double seconds) {
    double startSeconds = session.readSeconds();
    List<Reading> readings = new ArrayList<>();
    while (session.readSeconds() < startSeconds + seconds) {
      JsonNode status = session.fetchJson(session.getHomeNode(), "/v1/cluster");
      JsonNode linkStatus =
          findEntry(
              status.path("links"),
              entry ->
                  entry.path("from_region").asText().equals(link.fromRegion())
                      && entry.path("to_region").asText().equals(link.toRegion()));
      JsonNode serverStatus =
          findEntry(status.path("servers"), entry -> entry.path("name").asText().equals(server));
      readings.add(
          new Reading(
              session.readSeconds() - startSeconds,
              serverStatus.path("slowdown").asDouble(),
              linkStatus.path("mbit_s").asDouble(),
              linkStatus.path("rtt_ms").asDouble()));
      session.sleepUntil(session.readSeconds() + POLL_SECONDS);
    }
    return readings;
  }

  private static JsonNode findEntry(JsonNode entries, Predicate<JsonNode> predicate) {
    return entries.valueStream().filter(predicate).findFirst().orElseThrow();
  }

  private static double findFirstSeconds(List<Reading> readings, Predicate<Reading> predicate) {
    return readings.stream()
        .filter(predicate)
        .mapToDouble(Reading::seconds)
        .findFirst()
        .orElse(Double.NaN);
  }

  private static double computeMovePercent(
      List<Reading> before, List<Reading> during, ToDoubleFunction<Reading> value) {
    return 100 * (computePercentile(50, during, value) / computePercentile(50, before, value) - 1);
  }
}
