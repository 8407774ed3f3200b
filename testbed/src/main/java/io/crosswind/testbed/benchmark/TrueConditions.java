package io.crosswind.testbed.benchmark;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crosswind.testbed.benchmark.Disturbance.LinkDegradation;
import io.crosswind.testbed.benchmark.Disturbance.SourceSlowdown;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Topology;
import java.util.Comparator;
import java.util.List;

/** What an oracle's query is told of a trace: the conditions at its arrival, and their changes. */
record TrueConditions(Topology topology, List<String> serverNames, List<Disturbance> disturbances) {
  /** Later changes are left out, so that the setting stays short. */
  private static final double HORIZON_SECONDS = 20;

  /** Returns the value of {@code crosswind.assumed_conditions} for a query's arrival. */
  String formatConditions(double arrivalSeconds) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode servers = json.putArray("servers");
    ArrayNode links = json.putArray("links");
    serverNames.forEach(name -> addServer(servers, 0, name, 1));
    topology
        .links()
        .forEach((link, conditions) -> {
          if (link.fromRegion().compareTo(link.toRegion()) < 0) {
            addLink(links, 0, link, conditions);
          }
        });
    for (Disturbance disturbance :
        disturbances.stream()
            .sorted(Comparator.comparingDouble(Disturbance::startSeconds))
            .toList()) {
      double startSeconds = Math.max(0, disturbance.startSeconds() - arrivalSeconds);
      double endSeconds = disturbance.endSeconds() - arrivalSeconds;
      if (endSeconds <= 0 || startSeconds > HORIZON_SECONDS) {
        continue;
      }
      switch (disturbance.effect()) {
        case SourceSlowdown(String name, double factor) -> {
          addServer(servers, startSeconds, name, factor);
          addServer(servers, endSeconds, name, 1);
        }
        case LinkDegradation(Link link, LinkConditions conditions) -> {
          addLink(links, startSeconds, link, conditions);
          addLink(links, endSeconds, link, topology.getConditions(link));
        }
      }
    }
    return json.toString();
  }

  private static void addServer(ArrayNode servers, double seconds, String name, double slowdown) {
    servers
        .addObject()
        .put("after_ms", Math.round(1e3 * seconds))
        .put("name", name)
        .put("slowdown", slowdown);
  }

  private static void addLink(
      ArrayNode links, double seconds, Link link, LinkConditions conditions) {
    for (Link direction : List.of(link, link.reverse())) {
      links
          .addObject()
          .put("after_ms", Math.round(1e3 * seconds))
          .put("from_region", direction.fromRegion())
          .put("to_region", direction.toRegion())
          .put("rtt_ms", (float) (conditions.rttMillis() + conditions.jitterMillis() / 2))
          .put("mbit_s", (float) conditions.megabitsPerSecond())
          .put("loss", (float) (conditions.lossPercent() / 100));
    }
  }
}
