package io.crosswind.server.admission;

import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.time.Duration;

/** Exchanges {@link QueueReport}s with the other nodes, and runs the timers of the queue. */
public final class QueueReporter implements AutoCloseable {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(250);
  private static final long REFRESH_INTERVAL_NANOS =
      AdmissionController.MAX_REPORT_AGE.toNanos() / 3;

  private final PeriodicTask reporting;
  private QueueReport sentReport = QueueReport.EMPTY;
  private long sentNanos;

  /** Registers with {@code exchange}, which must not have been started. */
  public QueueReporter(Exchange exchange, Membership membership, AdmissionController admission) {
    exchange.registerHandler(QueueReport.class, admission::applyReport);
    reporting =
        new PeriodicTask(
            "queue-reports",
            REPORT_INTERVAL,
            () -> sendReport(exchange, membership, admission.pollQueues()));
  }

  @Override
  public void close() {
    reporting.close();
  }

  private void sendReport(Exchange exchange, Membership membership, QueueReport report) {
    if (report.equals(sentReport)
        && (report.equals(QueueReport.EMPTY)
            || System.nanoTime() - sentNanos < REFRESH_INTERVAL_NANOS)) {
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
