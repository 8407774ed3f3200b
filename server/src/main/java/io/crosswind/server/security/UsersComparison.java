package io.crosswind.server.security;

import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Compares this node's users file with that of each other node, and applies what a file revokes
 * unless it is known to be older. Nodes send nothing until a file changes or a node restarts.
 */
final class UsersComparison {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** How long after this node's start a peer that has not been heard may still be running. */
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(3);

  /** {@code loadCount} increases whenever the sender's process loads its users file. */
  record Request(long loadCount, String fileDigest, UsersHistory.SaltKey saltKey) {}

  /**
   * The responder's file.
   *
   * @param isOutdated whether it has replaced the requester's
   * @param limits its accounts, if the files differ
   * @param groups its groups' grants, if the files differ
   */
  record Response(
      boolean isOutdated,
      List<AccountLimit> limits,
      String fileDigest,
      Map<String, List<Grant>> groups) {
    RightsLimit toLimit() {
      return new RightsLimit(limits, groups);
    }
  }

  /**
   * The progress of the comparisons after this node's start.
   *
   * @param liveNodes completes once a call to each live peer has ended
   * @param cluster completes once that holds while a leader is known, so that this node is not
   *     merely cut off from its peers
   */
  record FirstComparison(CompletableFuture<Void> liveNodes, CompletableFuture<Void> cluster) {}

  private record SentRequest(long peerIncarnation, Request request) {}

  private final UserDirectory users;
  private final Exchange exchange;
  private final Membership membership;
  private final Map<String, SentRequest> sentRequests = new ConcurrentHashMap<>();
  private final Map<String, Request> receivedRequests = new ConcurrentHashMap<>();
  private final Set<String> pendingNodes = ConcurrentHashMap.newKeySet();

  /** The peers to which a call has ended. */
  private final Set<String> calledNodes = ConcurrentHashMap.newKeySet();

  private final long startNanos = System.nanoTime();
  private final FirstComparison firstComparison;

  private UsersComparison(
      UserDirectory users,
      Exchange exchange,
      Membership membership,
      FirstComparison firstComparison) {
    this.firstComparison = firstComparison;
    this.users = users;
    this.exchange = exchange;
    this.membership = membership;
  }

  static PeriodicTask startTask(
      UserDirectory users,
      Exchange exchange,
      Membership membership,
      FirstComparison firstComparison) {
    var comparison = new UsersComparison(users, exchange, membership, firstComparison);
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
                calledNodes.add(node);
                updateFirstComparison(nodes);
              });
    }
    updateFirstComparison(nodes);
  }

  private void updateFirstComparison(List<String> nodes) {
    if (firstComparison.cluster().isDone()) {
      return;
    }
    // The leader is read first, because the nodes that a leader shows to be alive must count.
    boolean hasLeader = membership.findLeader().isPresent();
    boolean hasDiscoveryEnded = System.nanoTime() - startNanos > DISCOVERY_TIMEOUT.toNanos();
    List<String> remainingNodes =
        nodes.stream()
            .filter(node -> !node.equals(membership.getLocalNode()) && !calledNodes.contains(node))
            .toList();
    if (remainingNodes.stream().allMatch(node -> hasDiscoveryEnded && !membership.isAlive(node))) {
      firstComparison.liveNodes().complete(null);
      if (hasLeader || remainingNodes.isEmpty()) {
        firstComparison.cluster().complete(null);
      }
    }
  }
}
