package io.crosswind.server.execution.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.server.balancing.RebindOffer;
import io.crosswind.server.concurrent.PollRateLimiter;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.execution.worker.Release;
import io.crosswind.server.execution.worker.WorkerReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Passes each worker report to its execution, and releases executions that no longer exist. */
final class ReportRouter {
  private static final Duration ADOPTION_TIMEOUT = Duration.ofSeconds(10);
  private static final PollRateLimiter SAFE_POINTS =
      new PollRateLimiter(Duration.ofMillis(50), Duration.ofMillis(400));

  /** A report, with this node's {@code System.nanoTime()} on its arrival. */
  record ReceivedReport(String node, WorkerReport report, long receivedNanos) {}

  /** The reports of one execution, for one reader. */
  static final class Mailbox {
    private final BlockingQueue<ReceivedReport> reports = new LinkedBlockingQueue<>(10_000);
    private final Sleeper sleeper = new Sleeper();

    /** Waits for a report or the next safe point, and returns all that have arrived. */
    List<ReceivedReport> takeReports() {
      SAFE_POINTS.awaitNextPoll(sleeper);
      List<ReceivedReport> taken = new ArrayList<>();
      reports.drainTo(taken);
      return taken;
    }

    /** A report that does not fit is repeated by the worker's next full report. */
    private void addReport(ReceivedReport report) {
      reports.offer(report);
      sleeper.wakeUp();
    }
  }

  private final Map<Long, Mailbox> mailboxes = new ConcurrentHashMap<>();
  private final Map<Long, Consumer<RebindOffer>> offerHandlers = new ConcurrentHashMap<>();

  private final Map<Long, Long> executionIdsByAlias = new ConcurrentHashMap<>();
  private final Cache<Long, Boolean> abandonedIds =
      Caffeine.newBuilder().expireAfterWrite(ADOPTION_TIMEOUT).build();

  ReportRouter(Exchange exchange) {
    exchange.registerHandler(
        WorkerReport.class,
        (node, report) -> {
          Mailbox mailbox = mailboxes.get(resolveAlias(report.executionId()));
          if (mailbox != null) {
            mailbox.addReport(new ReceivedReport(node, report, System.nanoTime()));
          } else if (abandonedIds.getIfPresent(resolveAlias(report.executionId())) == null) {
            exchange.send(node, new Release(report.executionId()), Exchange.Priority.BACKGROUND);
          }
        });
    exchange.registerHandler(
        RebindOffer.class,
        (_, offer) ->
            Optional.ofNullable(offerHandlers.get(resolveAlias(offer.executionId())))
                .ifPresent(handler -> handler.accept(offer)));
  }

  /** {@code offerHandler} must not block. */
  Mailbox openMailbox(long executionId, Consumer<RebindOffer> offerHandler) {
    offerHandlers.put(executionId, offerHandler);
    var mailbox = new Mailbox();
    mailboxes.put(executionId, mailbox);
    return mailbox;
  }

  /** Returns another ID whose reports go to the mailbox of {@code executionId}. */
  long createAlias(long executionId) {
    long alias = ThreadLocalRandom.current().nextLong();
    executionIdsByAlias.put(alias, executionId);
    return alias;
  }

  private long resolveAlias(long id) {
    return executionIdsByAlias.getOrDefault(id, id);
  }

  /** Delays the release of an execution, so that another node can adopt its stages. */
  void abandonExecution(long executionId) {
    abandonedIds.put(executionId, true);
  }

  void closeMailbox(long executionId) {
    mailboxes.remove(executionId);
    offerHandlers.remove(executionId);
    executionIdsByAlias.values().removeIf(id -> id == executionId);
  }
}
