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
    CONNECTIONS.computeIfAbsent(serverName, ConnectionMetrics::registerGauge).add(connection);
  }

  /** A second registration would log a warning. */
  private static Set<PostgresConnection> registerGauge(String serverName) {
    Set<PostgresConnection> connections =
        Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
    Metrics.gauge(
        "crosswind.source.connections",
        Tags.of("server", serverName),
        connections,
        each -> (double) each.stream().filter(PostgresConnection::isOpen).count());
    return connections;
  }
}
