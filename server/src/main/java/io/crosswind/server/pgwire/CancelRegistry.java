package io.crosswind.server.pgwire;

import com.google.common.collect.EvictingQueue;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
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
  private static final int MAX_DELIVERY_ID_COUNT = 64;

  private final Map<CancelRequest, Target> targets = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();

  /** Starts at random, so that a restart or two nodes with one hash rarely repeat a process ID. */
  private final AtomicInteger sequence = new AtomicInteger(random.nextInt());

  private final Exchange exchange;
  private final Membership membership;

  /** A session, with the IDs of the latest forwarded requests that it has received. */
  private record Target(Runnable cancelAction, Queue<Long> deliveryIds) {
    synchronized void cancelOnce(long deliveryId) {
      if (deliveryId == 0) {
        cancelAction.run();
      } else if (!deliveryIds.contains(deliveryId)) {
        deliveryIds.add(deliveryId);
        cancelAction.run();
      }
    }
  }

  CancelRegistry(Exchange exchange, Membership membership) {
    this.exchange = exchange;
    this.membership = membership;
    exchange.registerCallHandler(CancelRequest.class, (_, request) -> cancelLocally(request));
  }

  int createProcessId() {
    return (hashNode(membership.getLocalNode()) << SEQUENCE_BIT_COUNT)
        | Math.floorMod(sequence.incrementAndGet(), 1 << SEQUENCE_BIT_COUNT);
  }

  CancelRequest registerSession(int processId, Runnable cancelAction) {
    var key = new CancelRequest(processId, random.nextInt());
    targets.put(key, new Target(cancelAction, EvictingQueue.create(MAX_DELIVERY_ID_COUNT)));
    return key;
  }

  void removeSession(CancelRequest key) {
    targets.remove(key);
  }

  /**
   * Blocks until the session's node has confirmed {@code request}. libpq sends its next statement
   * once the cancel connection closes, and a request that arrives later would cancel that one.
   */
  void routeRequest(CancelRequest request) {
    if (cancelLocally(request)) {
      return;
    }
    CancelRequest forwarded = request.withDeliveryId(random.nextLong(1, Long.MAX_VALUE));
    List<CompletableFuture<Void>> deliveries = new ArrayList<>();
    for (NodeConfig node : membership.listNodes()) {
      if (hashNode(node.id()) == request.processId() >>> SEQUENCE_BIT_COUNT) {
        deliveries.add(
            CompletableFuture.runAsync(
                () -> deliverRequest(node.id(), forwarded), Thread::startVirtualThread));
      }
    }
    deliveries.forEach(CompletableFuture::join);
  }

  private boolean cancelLocally(CancelRequest request) {
    Target target = targets.get(request.withDeliveryId(0));
    if (target != null) {
      target.cancelOnce(request.deliveryId());
    }
    return target != null;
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
