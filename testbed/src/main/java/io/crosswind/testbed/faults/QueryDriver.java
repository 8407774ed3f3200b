package io.crosswind.testbed.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.crosswind.testbed.fleet.CrosswindNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Acts as a client that retries on other nodes until its query has a final state and a result. */
record QueryDriver(
    List<CrosswindNode> nodes, HttpObserver http, FaultTimeline timeline, Duration stallTimeout) {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int HEDGE_DELAY_MILLIS = 2_000;
  private static final int POLL_WAIT_MILLIS = 250;
  private static final int MAX_SUBMISSION_COUNT = 5;
  private static final double RESUBMISSION_PROBABILITY = 0.1;

  void runQuery(QueryHistory history, CrosswindNode firstNode) {
    if (history.protocol == QueryHistory.Protocol.WIRE) {
      long startNanos = System.nanoTime();
      WireObserver.executeQuery(
          history, firstNode, ThreadLocalRandom.current().nextBoolean(), stallTimeout);
      if (timeline.isStalled(startNanos, System.nanoTime(), Set.of(firstNode.getId()))) {
        history.reportViolation(
            Promise.NEVER_STALLED, "no reply within " + FaultTimeline.STALL_TIMEOUT);
      }
    } else {
      submitQuery(history, firstNode);
    }
    QueryHistory.Acknowledgement acknowledgement = history.getAcknowledgement();
    if (acknowledgement == null) {
      return;
    }
    // A second client stays with the first coordinator, which may be paused or cut off and
    // replaced, and must then not publish an outcome of its own.
    CrosswindNode coordinator =
        nodes.stream()
            .filter(n -> n.getId().equals(acknowledgement.nodeId()))
            .findAny()
            .orElseThrow();
    Thread.ofVirtual().start(() -> auditQuery(history, coordinator, 15_000));
    if (history.cancellationDelayMillis != 0) {
      sleepUninterruptibly(Duration.ofMillis(history.cancellationDelayMillis));
      Thread.ofVirtual().start(() -> http.cancelQuery(history, shuffleNodes().getFirst()));
    }

    if (!retryUntilTrue(() -> runHedged(() -> pollReport(history)))) {
      history.reportViolation(
          Promise.NEVER_STALLED, "no final state after " + FaultTimeline.STALL_TIMEOUT);
    } else if (hasResult(history)) {
      readResultWithRetries(history, shuffleNodes());
    }
  }

  /** Reads the report, and the result if there is one, from one node. Any error is acceptable. */
  void auditQuery(QueryHistory history, CrosswindNode node, int waitMillis) {
    if (http.readReport(history, node, waitMillis) && hasResult(history)) {
      http.readResult(history, List.of(node));
    }
  }

  /**
   * Requires the final state from every node, and the whole result from a random one. It runs after
   * the last fault.
   */
  void auditQueryOnAllNodes(QueryHistory history) {
    if (history.getAcknowledgement() == null) {
      return;
    }
    for (CrosswindNode node : nodes) {
      if (!retryUntilTrue(() -> http.readReport(history, node, POLL_WAIT_MILLIS))) {
        history.reportViolation(Promise.NEVER_STALLED, "no final state from " + node.getId());
        return;
      }
    }
    if (hasResult(history)) {
      readResultWithRetries(history, List.of(shuffleNodes().getFirst()));
    }
  }

  /** Returns once the query is acknowledged, or once every submission has ended without an ID. */
  private void submitQuery(QueryHistory history, CrosswindNode firstNode) {
    var submissions = new ArrayList<CompletableFuture<Void>>();
    while (submissions.size() < MAX_SUBMISSION_COUNT && history.getAcknowledgement() == null) {
      CrosswindNode node = submissions.isEmpty() ? firstNode : shuffleNodes().getFirst();
      var submission =
          CompletableFuture.runAsync(
              () -> http.submitQuery(history, node), Thread::startVirtualThread);
      submissions.add(submission);
      submission.copy().completeOnTimeout(null, HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS).join();
      if (history.getAcknowledgement() == null) {
        sleepUninterruptibly(RETRY_DELAY);
      }
    }
    retryUntilTrue(() ->
        history.getAcknowledgement() != null
            || submissions.stream().allMatch(CompletableFuture::isDone));
    if (history.getAcknowledgement() != null
        && ThreadLocalRandom.current().nextDouble() < RESUBMISSION_PROBABILITY) {
      Thread.ofVirtual().start(() -> http.submitQuery(history, shuffleNodes().getFirst()));
    }
  }

  /** Avoids the failed node, so that the measured takeover time excludes the client's timeouts. */
  private boolean pollReport(QueryHistory history) {
    CrosswindNode node =
        shuffleNodes().stream()
            .filter(candidate -> !timeline.isActiveTarget(candidate.getId()))
            .findFirst()
            .orElseGet(() -> shuffleNodes().getFirst());
    return history.getFinalReport() != null || http.readReport(history, node, POLL_WAIT_MILLIS);
  }

  private void readResultWithRetries(QueryHistory history, List<CrosswindNode> servingNodes) {
    if (!retryUntilTrue(
        () -> http.readResult(history, servingNodes) || http.mayResultBeLost(history))) {
      history.reportViolation(
          Promise.DURABLE_RESULT, "unreadable for " + FaultTimeline.STALL_TIMEOUT);
    }
  }

  private static boolean hasResult(QueryHistory history) {
    QueryHistory.FinalReport report = history.getFinalReport();
    return history.protocol == QueryHistory.Protocol.HTTP && report != null && report.isSucceeded();
  }

  /**
   * Returns false if {@code request} is slow. It keeps running, so its response is still checked.
   */
  private static boolean runHedged(BooleanSupplier request) {
    return CompletableFuture.supplyAsync(request::getAsBoolean, Thread::startVirtualThread)
        .completeOnTimeout(false, HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  private boolean retryUntilTrue(BooleanSupplier attempt) {
    long startNanos = System.nanoTime();
    while (!attempt.getAsBoolean()) {
      if (System.nanoTime() - startNanos > stallTimeout.toNanos()
          || timeline.isStalled(startNanos, System.nanoTime(), Set.of())) {
        return false;
      }
      sleepUninterruptibly(RETRY_DELAY);
    }
    return true;
  }

  private List<CrosswindNode> shuffleNodes() {
    var shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, ThreadLocalRandom.current());
    return shuffled;
  }
}
