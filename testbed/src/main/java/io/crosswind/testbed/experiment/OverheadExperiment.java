package io.crosswind.testbed.experiment;

import static io.crosswind.testbed.benchmark.Percentiles.computePercentile;

import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkCounters;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads the WAN's and the servers' own counters while no query runs. */
record OverheadExperiment(Session session) {
  private static final double SETTLING_SECONDS = 15;
  private static final double MEASURED_SECONDS = 30;

  void measureOverhead() {
    Network network = session.getFleet().getNetwork();
    Topology normal = session.getFleet().getSpec().topology();
    for (double fraction : new double[] {1, 0.1, 0.02}) {
      normal
          .links()
          .forEach((link, conditions) -> {
            if (link.crossesRegions()) {
              network.setDirectedLink(
                  link,
                  conditions.withMegabitsPerSecond(conditions.megabitsPerSecond() * fraction));
            }
          });
      session.sleepUntil(session.readSeconds() + SETTLING_SECONDS);
      measureInterval(network, fraction);
    }
    normal.links().forEach(network::setDirectedLink);
  }

  private void measureInterval(Network network, double fraction) {
    Map<Link, Long> startBytes = readBytes(network);
    long startWanBytes = network.readWanBytes();
    List<PostgresServer> servers = session.getFleet().getServers();
    double[] startCpuSeconds =
        servers.stream().mapToDouble(PostgresServer::readCpuSeconds).toArray();
    double startNodeSeconds = readMeanNodeCpuSeconds();
    session.sleepUntil(session.readSeconds() + MEASURED_SECONDS);
    List<Double> linkPercents = new ArrayList<>();
    readBytes(network)
        .forEach((link, byteCount) ->
            linkPercents.add(
                (double) (byteCount - startBytes.getOrDefault(link, 0L))
                    * 8e-4
                    / MEASURED_SECONDS
                    / network.getTopology().getConditions(link).megabitsPerSecond()));
    List<Double> cpuPercents =
        IntStream.range(0, servers.size())
            .mapToObj(index ->
                100
                    * (servers.get(index).readCpuSeconds() - startCpuSeconds[index])
                    / MEASURED_SECONDS)
            .toList();
    System.out.printf(
        "links at %3.0f%% of normal: median link %.3f%% used, busiest %.3f%%, %.0f kB/s in all; median server %.2f%% of a core, busiest %.2f%%; mean node %.1f%% of a core%n",
        100 * fraction,
        computePercentile(50, linkPercents, Double::doubleValue),
        Collections.max(linkPercents),
        (double) (network.readWanBytes() - startWanBytes) / 1e3 / MEASURED_SECONDS,
        computePercentile(50, cpuPercents, Double::doubleValue),
        Collections.max(cpuPercents),
        100 * (readMeanNodeCpuSeconds() - startNodeSeconds) / MEASURED_SECONDS);
  }

  private double readMeanNodeCpuSeconds() {
    return session.getFleet().getNodes().stream()
        .mapToDouble(CrosswindNode::readCpuSeconds)
        .average()
        .orElseThrow();
  }

  private static Map<Link, Long> readBytes(Network network) {
    return network.readCounters().stream()
        .filter(counters -> counters.link().crossesRegions())
        .collect(Collectors.toMap(LinkCounters::link, LinkCounters::deliveredBytes));
  }
}
