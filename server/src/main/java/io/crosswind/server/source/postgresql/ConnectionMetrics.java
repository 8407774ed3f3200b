package io.crosswind.server.source.postgresql;

import com.google.common.collect.MapMaker;
import io.crosswind.server.postgres.PostgresConnection;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Tags;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Publishes how many connections this process has open to each server. */
final class ConnectionMetrics {
  private static final Map<String, Set<PostgresConnection>> CONNECTIONS = new ConcurrentHashMap<>();

  private ConnectionMetrics() {}

  static void recordConnection(String serverName, PostgresConnection connection) {
    Set<PostgresConnection> connections =
        CONNECTIONS.computeIfAbsent(
            serverName, _ -> Collections.newSetFromMap(new MapMaker().weakKeys().makeMap()));
    connections.add(connection);
    Metrics.gauge(
        "crosswind.source.connections",
        Tags.of("server", serverName),
        connections,
        each -> (double) each.stream().filter(PostgresConnection::isOpen).count());
  }
}
