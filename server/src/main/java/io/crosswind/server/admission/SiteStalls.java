package io.crosswind.server.admission;

import java.util.Map;
import java.util.stream.Stream;

/**
 * The {@link io.crosswind.server.scheduling.DrainRate#stallSeconds} of one node's engines, and of
 * the servers whose gateway it is. The last two components apply only to long statements.
 */
public record SiteStalls(
    double postgresSeconds,
    double javaSeconds,
    Map<String, Double> secondsByServer,
    double longPostgresSeconds,
    Map<String, Double> longSecondsByServer) {
  static final SiteStalls NONE = new SiteStalls(0, 0, Map.of());

  SiteStalls(double postgresSeconds, double javaSeconds, Map<String, Double> secondsByServer) {
    this(postgresSeconds, javaSeconds, secondsByServer, 0, Map.of());
  }

  double getPostgresSeconds(boolean isLong) {
    return Math.max(postgresSeconds, isLong ? longPostgresSeconds : 0);
  }

  double getServerSeconds(String server, boolean isLong) {
    return Math.max(
        secondsByServer.getOrDefault(server, 0.0),
        isLong ? longSecondsByServer.getOrDefault(server, 0.0) : 0);
  }

  double getMaxSeconds() {
    return Stream.concat(secondsByServer.values().stream(), longSecondsByServer.values().stream())
        .reduce(Math.max(getPostgresSeconds(true), javaSeconds), Math::max);
  }
}
