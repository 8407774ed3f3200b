package io.crosswind.server.security;

import io.crosswind.server.cluster.Membership;
import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks each other node whether it has replaced this node's users file, and if so applies what the
 * replacement revokes. Nodes send nothing until a file changes or a node restarts.
 */
final class UsersComparison {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** {@code loadCount} increases whenever the sender's process loads its users file. */
  record Request(long loadCount, String fileDigest, UsersHistory.SaltKey saltKey) {}

  /** {@code limits} are the responder's accounts if the requester's file {@code isOutdated}. */
  record Response(boolean isOutdated, List<AccountLimit> limits) {}

  private record SentRequest(long peerIncarnation, Request request) {}

  private final UserDirectory users;
  private final Exchange exchange;
  private final Membership membership;
  private final Map<String, SentRequest> sentRequests = new ConcurrentHashMap<>();
  private final Map<String, Request> receivedRequests = new ConcurrentHashMap<>();
  private final Set<String> pendingNodes = ConcurrentHashMap.newKeySet();

  private UsersComparison(UserDirectory users, Exchange exchange, Membership membership) {
    this.users = users;
    this.exchange = exchange;
    this.membership = membership;
  }

  static PeriodicTask startTask(UserDirectory users, Exchange exchange, Membership membership) {
    var comparison = new UsersComparison(users, exchange, membership);
    exchange.registerCallHandler(Request.class, comparison::handleRequest);
    return new PeriodicTask("users-comparison", CHECK_INTERVAL, comparison::sendRequests);
  }

  private Response handleRequest(String node, Request request) {
    if (!request.equals(receivedRequests.put(node, request))) {
      // The sender's file has changed, so its last response is obsolete.
      sentRequests.remove(node);
    }
    return users.compareFile(request);
  }

  private void sendRequests() {
    Request request = users.describeFile();
    List<String> nodes = membership.listNodes().stream().map(NodeConfig::id).toList();
    users.retainPeerLimits(nodes);
    sentRequests.keySet().retainAll(nodes);
    for (String node : nodes) {
      var sentRequest = new SentRequest(membership.getIncarnation(node), request);
      if (node.equals(membership.getLocalNode())
          || !membership.isAlive(node)
          || sentRequest.equals(sentRequests.get(node))
          || !pendingNodes.add(node)) {
        continue;
      }
      sentRequests.put(node, sentRequest);
      var _ =
          exchange
              .call(node, request, Response.class, CALL_TIMEOUT)
              .thenAccept(response -> users.applyComparison(node, request, response))
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  sentRequests.remove(node);
                }
                pendingNodes.remove(node);
              });
    }
  }
}
