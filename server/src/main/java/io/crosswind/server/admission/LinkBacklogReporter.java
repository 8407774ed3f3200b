package io.crosswind.server.admission;

import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.time.Duration;
import java.util.List;

/**
 * Tells the other coordinators of this one's transfers on busy links. A sender reports only the
 * bytes in its window, and a source reports none.
 */
public final class LinkBacklogReporter implements AutoCloseable {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(250);
  private static final long REFRESH_INTERVAL_NANOS = LinkBacklogs.MAX_REPORT_AGE.toNanos() / 3;

  private final PeriodicTask reporting;
  private LinkBacklogs.Report sentReport = new LinkBacklogs.Report(List.of());
  private long sentNanos;

  /** Registers with {@code exchange}, which must not have been started. */
  public LinkBacklogReporter(
      Exchange exchange, Membership membership, AdmissionController admission) {
    exchange.registerHandler(LinkBacklogs.Report.class, admission::applyLinkReport);
    reporting =
        new PeriodicTask(
            "link-backlog-reports",
            REPORT_INTERVAL,
            () -> sendReport(exchange, membership, admission.createLinkReport()));
  }

  @Override
  public void close() {
    reporting.close();
  }

  private void sendReport(Exchange exchange, Membership membership, LinkBacklogs.Report report) {
    if (report.equals(sentReport)
        && (report.entries().isEmpty() || System.nanoTime() - sentNanos < REFRESH_INTERVAL_NANOS)) {
      return;
    }
    sentReport = report;
    sentNanos = System.nanoTime();
    for (NodeConfig node : membership.listNodes()) {
      if (!node.id().equals(membership.getLocalNode()) && membership.isAlive(node.id())) {
        exchange.send(node.id(), report, Exchange.Priority.BACKGROUND);
      }
    }
  }
}
