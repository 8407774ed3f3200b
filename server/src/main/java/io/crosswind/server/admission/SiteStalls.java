package io.crosswind.server.admission;

import java.util.Map;

/**
 * The {@link io.crosswind.server.scheduling.DrainRate#stallSeconds} of one node's engines, and of
 * the servers whose gateway it is.
 */
public record SiteStalls(
    double postgresSeconds, double javaSeconds, Map<String, Double> secondsByServer) {
  static final SiteStalls NONE = new SiteStalls(0, 0, Map.of());

  double getMaxSeconds() {
    return secondsByServer.values().stream()
        .reduce(Math.max(postgresSeconds, javaSeconds), Math::max);
  }
}
