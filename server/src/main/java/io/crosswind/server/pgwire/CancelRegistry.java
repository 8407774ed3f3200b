package io.crosswind.server.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.cluster.Membership;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes a cancel request to its session, on whichever node that is. The upper bits of a process ID
 * are a hash of the node's ID, so a request is not broadcast.
 */
final class CancelRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(CancelRegistry.class);

  /** With the last call, this is the 10 s after which the JDBC driver stops waiting. */
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(8);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int SEQUENCE_BIT_COUNT = 20;
  private static final int NODE_HASH_COUNT = 1 << 10;

  private final Map<CancelRequest, Runnable> cancelActions = new ConcurrentHashMap<>();
  private final AtomicInteger sequence = new AtomicInteger();
  private final SecureRandom random = new SecureRandom();
  private final Exchange exchange;
  private final Membership membership;

  CancelRegistry(Exchange exchange, Membership membership) {
    this.exchange = exchange;
    this.membership = membership;
    exchange.registerCallHandler(CancelRequest.class, (_, request) -> cancelLocally(request));
  }

  CancelRequest registerSession(Runnable cancelAction) {
    int processId =
        (hashNode(membership.getLocalNode()) << SEQUENCE_BIT_COUNT)
            | Math.floorMod(sequence.incrementAndGet(), 1 << SEQUENCE_BIT_COUNT);
    var key = new CancelRequest(processId, random.nextInt());
    cancelActions.put(key, cancelAction);
    return key;
  }

  void removeSession(CancelRequest key) {
    cancelActions.remove(key);
  }

  /**
   * Blocks until the session's node has confirmed {@code request}. libpq sends its next statement
   * once the cancel connection closes, and a request that arrives later would cancel that one.
   */
  void routeRequest(CancelRequest request) {
    if (cancelLocally(request)) {
      return;
    }
    List<CompletableFuture<Void>> deliveries = new ArrayList<>();
    for (NodeConfig node : membership.listNodes()) {
      if (hashNode(node.id()) == request.processId() >>> SEQUENCE_BIT_COUNT) {
        deliveries.add(
            CompletableFuture.runAsync(
                () -> deliverRequest(node.id(), request), Thread::startVirtualThread));
      }
    }
    deliveries.forEach(CompletableFuture::join);
  }

  private boolean cancelLocally(CancelRequest request) {
    Runnable cancelAction = cancelActions.get(request);
    if (cancelAction != null) {
      cancelAction.run();
    }
    return cancelAction != null;
  }

  private void deliverRequest(String node, CancelRequest request) {
    long deadlineNanos = System.nanoTime() + DELIVERY_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        exchange.call(node, request, Boolean.class, CALL_TIMEOUT).join();
        return;
      } catch (CompletionException failure) {
        LOGGER.debug("node {} has not confirmed a cancel request", node, failure);
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  private static int hashNode(String nodeId) {
    return Math.floorMod(nodeId.hashCode(), NODE_HASH_COUNT);
  }
}
