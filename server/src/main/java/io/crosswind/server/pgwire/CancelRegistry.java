package io.crosswind.server.pgwire;

import io.crosswind.server.cluster.Membership;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.session.Session;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Routes a cancel request to its session, on whichever node that is. The upper bits of a process ID
 * are a hash of the node's ID, so a request is not broadcast.
 */
final class CancelRegistry {
  private static final int SEQUENCE_BIT_COUNT = 20;
  private static final int NODE_HASH_COUNT = 1 << 10;

  private final Map<CancelRequest, Session> sessions = new ConcurrentHashMap<>();
  private final AtomicInteger sequence = new AtomicInteger();
  private final SecureRandom random = new SecureRandom();
  private final Exchange exchange;
  private final Membership membership;

  CancelRegistry(Exchange exchange, Membership membership) {
    this.exchange = exchange;
    this.membership = membership;
    exchange.registerHandler(
        CancelRequest.class,
        (_, request) -> {
          Session session = sessions.get(request);
          if (session != null) {
            session.cancelRequest();
          }
        });
  }

  CancelRequest registerSession(Session session) {
    int processId =
        (hashNode(membership.getLocalNode()) << SEQUENCE_BIT_COUNT)
            | Math.floorMod(sequence.incrementAndGet(), 1 << SEQUENCE_BIT_COUNT);
    var key = new CancelRequest(processId, random.nextInt());
    sessions.put(key, session);
    return key;
  }

  void removeSession(CancelRequest key) {
    sessions.remove(key);
  }

  void routeRequest(CancelRequest request) {
    // libpq waits for this connection to close, and then assumes that the request has arrived.
    Session session = sessions.get(request);
    if (session != null) {
      session.cancelRequest();
      return;
    }
    for (NodeConfig node : membership.listNodes()) {
      if (hashNode(node.id()) == request.processId() >>> SEQUENCE_BIT_COUNT) {
        exchange.send(node.id(), request, Exchange.Priority.CONTROL);
      }
    }
  }

  private static int hashNode(String nodeId) {
    return Math.floorMod(nodeId.hashCode(), NODE_HASH_COUNT);
  }
}
