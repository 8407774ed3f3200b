package io.crosswind.server.http;

import io.crosswind.server.telemetry.ClusterStatus;
import io.crosswind.server.telemetry.ClusterStatus.LinkStatus;
import io.crosswind.server.telemetry.ClusterStatus.ServerStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;

/** Formats the cluster's status as Prometheus gauges. A value that is not measured is absent. */
final class StatusMetrics {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private StatusMetrics() {}

  static String formatStatus(ClusterStatus status) {
    var metrics = new StatusMetrics();
    status
        .nodes()
        .forEach(node ->
            metrics.addGauge(
                "crosswind.node.up",
                Tags.of("node", node.id()),
                node.state().equals("dead") ? 0 : 1));
    status.servers().forEach(metrics::addServer);
    status.links().forEach(metrics::addLink);
    return metrics.registry.scrape();
  }

  private void addServer(ServerStatus server) {
    Tags tags = Tags.of("source", server.source(), "server", server.name());
    addGauge("crosswind.source.reachable", tags, server.isReachable() ? 1 : 0);
    if (server.isReachable()) {
      addGauge("crosswind.source.slowdown", tags, server.slowdown());
      addGauge("crosswind.source.running.statements", tags, server.running());
      addGauge("crosswind.source.queued.statements", tags, server.queued());
    }
  }

  private void addLink(LinkStatus link) {
    Tags tags = Tags.of("from_region", link.fromRegion(), "to_region", link.toRegion());
    addGauge("crosswind.link.up", tags, link.mbitS() > 0 ? 1 : 0);
    if (link.mbitS() > 0) {
      addGauge("crosswind.link.rtt.seconds", tags, link.rttMs() / 1e3);
      addGauge("crosswind.link.loss.ratio", tags, link.lossRate());
    }
  }

  private void addGauge(String name, Tags tags, double value) {
    Gauge.builder(name, () -> value).tags(tags).register(registry);
  }
}
