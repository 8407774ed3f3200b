package io.crosswind.server.execution.coordinator;

import io.crosswind.server.balancing.RebindOffer;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.execution.worker.Release;
import io.crosswind.server.execution.worker.WorkerReport;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** Passes each worker report to its execution, and releases executions that no longer exist. */
final class ReportRouter {
  /** A report, with this node's {@code System.nanoTime()} on its arrival. */
  record ReceivedReport(String node, WorkerReport report, long receivedNanos) {}

  private final Map<Long, Queue<ReceivedReport>> mailboxes = new ConcurrentHashMap<>();
  private final Map<Long, Consumer<RebindOffer>> offerHandlers = new ConcurrentHashMap<>();

  private volatile boolean isClosed;

  ReportRouter(Exchange exchange) {
    exchange.registerHandler(
        WorkerReport.class,
        (node, report) -> {
          Queue<ReceivedReport> mailbox = mailboxes.get(report.executionId());
          if (mailbox != null) {
            // A report that does not fit is repeated by the worker's next full report.
            mailbox.offer(new ReceivedReport(node, report, System.nanoTime()));
          } else if (!isClosed) {
            exchange.send(node, new Release(report.executionId()), Exchange.Priority.BACKGROUND);
          }
        });
    exchange.registerHandler(
        RebindOffer.class,
        (_, offer) ->
            Optional.ofNullable(offerHandlers.get(offer.executionId()))
                .ifPresent(handler -> Thread.startVirtualThread(() -> handler.accept(offer))));
  }

  BlockingQueue<ReceivedReport> openMailbox(long executionId, Consumer<RebindOffer> offerHandler) {
    offerHandlers.put(executionId, offerHandler);
    BlockingQueue<ReceivedReport> mailbox = new LinkedBlockingQueue<>(10_000);
    mailboxes.put(executionId, mailbox);
    return mailbox;
  }

  /** Stops releasing executions, so that another node can adopt their stages. */
  void close() {
    isClosed = true;
  }

  void closeMailbox(long executionId) {
    mailboxes.remove(executionId);
    offerHandlers.remove(executionId);
  }
}
